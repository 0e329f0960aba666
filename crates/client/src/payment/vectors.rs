//! Replays `clients/vectors/paying.json`, whose README has the format.

use std::{io, sync::LazyLock};

use kestrel_ledger::{
    Account, Anchor, ChainId, Genesis, Proven, ProvenReceipt, Signature, Trust, Unsealed, Wire,
    fees_key, is_complete,
};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{bundle::Bundle, *};
use crate::{
    AccountPayment, AccountPayments, FeesAnswer, FinalTransfer,
    verify::{payment_in, state_by_own_set, value_at},
    verify_receipt,
};

static VECTORS: LazyLock<Value> =
    LazyLock::new(|| include_str!("../../../../clients/vectors/paying.json").parse().unwrap());

fn get<T: DeserializeOwned>(pointer: &str) -> T {
    serde_json::from_value(VECTORS.pointer(pointer).unwrap().clone()).unwrap()
}

/// A signer that keeps its secret to itself.
struct Device(AccountKey, Address);

impl Signer for Device {
    fn address(&self) -> Address {
        self.1
    }

    fn sign(&self, chain: &ChainId, bundle: &Unsealed) -> io::Result<Signature> {
        Ok(bundle.signature(chain, &self.0))
    }
}

fn devices() -> Vec<Device> {
    let key =
        |secret: String| AccountKey::from_seed(&hex::decode(secret).unwrap().try_into().unwrap());
    get::<Vec<String>>("/secrets")
        .into_iter()
        .map(key)
        .map(|it| Device(it.clone(), it.address()))
        .collect()
}

fn row(it: &Proven) -> AccountPayment {
    let transfer = FinalTransfer::new(&it.transfer, it.place, Some(it.fee));
    AccountPayment { height: it.height, timestamp: it.timestamp, transfer }
}

#[test]
fn proposals_are_signed_and_sealed_alike() {
    for at in 0..2 {
        let vector = &VECTORS["proposals"][at];
        let signed: Proposal = get(&format!("/proposals/{at}/proposal"));
        let mut own = signed.clone();
        own.signatures.clear();
        assert_eq!(hex::encode(own.bundle().unwrap().message(&own.chain_id)), vector["message"]);
        for device in devices().iter().filter(|it| signed.signatures.contains_key(&it.1)) {
            assert!(own.seal().is_err());
            assert!(matches!(
                own.sign(&Device(AccountKey::generate(), device.1)),
                Err(Error::Signer(_))
            ));
            own.sign(device).unwrap();
        }
        let run = own.seal().unwrap();
        assert_eq!(
            (json!(own), json!(run.first.id())),
            (vector["proposal"].clone(), vector["id"].clone())
        );
        assert_eq!(json!(run)["bundle"], vector["records"]);
    }
}

#[test]
fn successors_and_cancels_have_the_same_bytes() {
    let (device, chain) = (&devices()[0], get("/genesis/chain_id"));
    let successor =
        get::<Bundle>("/successor/lost").successor(device, &chain, get("/successor/nonce"));
    assert_eq!(successor.unwrap(), get("/successor/records"));
    let plain = |at| Transfer::from_bytes(&hex::decode(get::<String>(at)).unwrap()).unwrap();
    let (lost, nonce) = (plain("/plain_successor/lost"), get("/plain_successor/nonce"));
    assert_eq!(device.0.successor(&chain, &lost, nonce), plain("/plain_successor/records"));
    let cancel = Bundle::to_oneself(
        device,
        &chain,
        get("/cancel/nonces/0")..=get("/cancel/nonces/1"),
        None,
        [0; 8],
    );
    assert_eq!(Bundle(cancel.unwrap()), get("/cancel/records"));
    assert!(get::<Bundle>("/cancel/records").unit().is_cancel());
}

#[test]
fn a_receipt_a_page_and_the_fees_are_proven() {
    let genesis: Genesis = get("/genesis");
    let (trust, file) =
        (Trust::new(&genesis), hex::decode(get::<String>("/receipt/file")).unwrap());
    let proven = verify_receipt(&trust, &ProvenReceipt::from_bytes(&file).unwrap()).unwrap();
    assert_eq!(row(&proven), get("/receipt/payment"));

    let page: AccountPayments = get("/page");
    let (_, state) = state_by_own_set(&trust, &page.proof.unwrap()).unwrap();
    let mut rows = Vec::from_iter(
        page.receipts.iter().map(|it| payment_in(&state, it, genesis.fees()).unwrap()),
    );
    assert_eq!(Vec::from_iter(rows.iter().map(row)), page.payments);
    let anchors = [0, 1].map(|at| {
        let [balance, nonce] = ["balance", "nonce"]
            .map(|it| get::<String>(&format!("/anchors/{at}/{it}")).parse().unwrap());
        Anchor {
            height: get(&format!("/anchors/{at}/height")),
            account: Account { balance, nonce },
        }
    });
    rows.retain(|it| it.height > anchors[0].height);
    rows.reverse();
    assert!(is_complete(genesis.chain_id(), &devices()[0].1, anchors, &rows));

    let FeesAnswer { total, proof, .. } = get("/fees");
    let (_, state) = state_by_own_set(&trust, &proof.unwrap()).unwrap();
    assert_eq!(
        value_at(&state, &fees_key()).unwrap(),
        Some(Account { balance: total, nonce: 0 }.to_value())
    );
}
