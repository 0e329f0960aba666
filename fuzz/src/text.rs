//! Formats whose bytes are not pinned: JSON, TOML, certificates and the names of files.

#[path = "../../crates/node/src/standby/note.rs"]
mod note;

use kestrel_client::{
    AccountAnswer, AccountProof, AccountsAnswer, AccountsQuery, BlockAnswer, Handovers, Headers,
};
use kestrel_ledger::{Change, Checkpoint, FinalProof, Genesis, Transfer, Trust, testing::node_key};
use kestrel_node::config::Config;
use serde::{Serialize, de::DeserializeOwned};

use self::note::{Beat, Note, Signed, Stance};
use crate::{
    fixture::{self, CHAIN, STATE},
    target::Target,
};

pub fn targets() -> Vec<Target> {
    let tip = &CHAIN.tips[0];
    let finality = FinalProof::from(tip.certified());
    let proof = Some(AccountProof::new(&fixture::proof(), Some(finality.clone())));
    let account = AccountAnswer { proof, ..AccountAnswer::new(1, STATE.hash(), None) };
    let answers = vec![
        json(&account),
        json(&AccountsAnswer::from(account)),
        json(&BlockAnswer::new(&tip.block, finality)),
        json(&Headers { headers: vec![tip.block.header().clone()] }),
        json(&Handovers { handovers: CHAIN.tips[1].handover().into_iter().collect() }),
    ];
    let transfer = &CHAIN.transfers[0];
    let query = AccountsQuery { addresses: vec![transfer.to], height: Some(1), proof: true };
    let bodies = CHAIN.changes.iter().map(json).chain([json(transfer), json(&query)]).collect();
    let checkpoint = Trust::new(&CHAIN.genesis).checkpoint();
    let configs = [
        "[listen]\napi = \"[::1]:80\"\n[network]\npeers = [\"a.org:1\"]\nadvertise = \"10.0.0.1:2\"",
        "[state]\nretain_blocks = 5\nfill = false\nmemory_mb = 9\n[mempool]\nmax_transfers = 7",
        "[chain]\nhistory_blocks = 100\ncheckpoint = \"pin.json\"",
    ];
    let names =
        ["000000000000002a-12-abc0-00000007.seal", "000000000000002a-00000007.run", "5.format"];
    let ticket = [&[7; 16][..], include_bytes!("certificate.der")].concat();
    vec![
        notes(),
        Target::canonical(
            "store_file_name",
            names.map(Vec::from).into(),
            kestrel_store::fuzzing::file_name,
        ),
        Target::new("quic_ticket", vec![ticket], kestrel_net::fuzzing::ticket),
        Target::stable("json_genesis", vec![json(&CHAIN.genesis)], recode::<Genesis>),
        Target::stable("json_checkpoint", vec![json(&checkpoint)], recode::<Checkpoint>),
        Target::stable("json_request", bodies, |bytes| {
            recode::<Transfer>(bytes).or(recode::<Change>(bytes)).or(recode::<AccountsQuery>(bytes))
        }),
        Target::stable("json_answer", answers, |bytes| {
            let account = recode::<AccountAnswer>(bytes).or(recode::<AccountsAnswer>(bytes));
            let block = recode::<BlockAnswer>(bytes).or(recode::<Headers>(bytes));
            account.or(block).or(recode::<Handovers>(bytes))
        }),
        Target::new("toml_config", configs.map(Vec::from).into(), config).with_slack(1 << 20),
    ]
}

/// Only the note that was signed holds.
fn notes() -> Target {
    let (key, chain, beat) =
        (node_key(0), CHAIN.genesis.chain_id(), Beat { process: 7, age_ms: 900 });
    let note = Note { key: key.mesh_key(), beat, stance: Stance::Signed(1, 2), heard: vec![beat] };
    let real = json(&Signed { signature: key.sign_note(chain, &json(&note)), note, term: None });
    Target::new("json_twins", vec![real.clone(), [b"[", &real[..], b"]"].concat()], move |bytes| {
        let one = serde_json::from_slice::<Signed>(bytes).map(|it| vec![it]);
        let Ok(notes) = one.or_else(|_| serde_json::from_slice(bytes)) else { return false };
        assert!(
            notes
                .iter()
                .all(|it| it.holds(chain) == (json(&Signed { term: None, ..it.clone() }) == real))
        );
        true
    })
}

fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).unwrap()
}

fn recode<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<Vec<u8>> {
    serde_json::from_slice::<T>(bytes).ok().as_ref().map(json)
}

fn config(bytes: &[u8]) -> bool {
    let Ok(Ok(config)) = str::from_utf8(bytes).map(str::parse::<Config>) else { return false };
    if config != Config::default() {
        assert_eq!(config.to_toml().parse(), Ok(config));
    }
    true
}
