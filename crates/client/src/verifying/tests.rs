use std::io::{BufRead, BufReader};

use kestrel_ledger::{
    Action, Body, Fees, FinalProof, ProvenReceipt, Receipt, Trailer, Trusting,
    testing::{Committee, account_key, candidate},
};
use kestrel_trie::{Fragment, Hash, Position};

use super::*;

#[tokio::test]
async fn a_client_that_has_outlived_a_retired_set_by_the_period_takes_no_block_of_it() {
    let trusting = Trusting { period_s: 86_400, since_ms: 0 };
    let mut chain = Committee::new(4, 2, Hash([0; 32])).with_trusting(trusting);
    let change = chain.change(Action::Add(candidate(4)));
    let handover = chain.extend(Hash([0; 32]), Vec::new(), vec![change]).handover().unwrap();
    let mut trust = Trust::new(chain.genesis());
    trust.advance(&handover).unwrap();
    trust.renew(2, unix_ms());

    let nobody = Client::new("http://127.0.0.1:1").unwrap();
    let mut client =
        VerifyingClient::trusting(nobody.into(), trust).with_retry_timeout(Duration::ZERO);
    assert!(matches!(client.block(1).await, Err(Error::Expired(_))));
    assert!(!matches!(client.block(2).await, Err(Error::Expired(_))));
}

#[tokio::test]
async fn a_client_asks_for_no_height_of_a_retired_set() {
    let mut chain = Committee::new(4, 2, Hash([0; 32]));
    let change = chain.change(Action::Add(candidate(4)));
    let handover = chain.extend(Hash([0; 32]), Vec::new(), vec![change]).handover().unwrap();
    let mut trust = Trust::new(chain.genesis());
    trust.advance(&handover).unwrap();
    trust.renew(2, unix_ms());

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let node = Client::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    let request = std::thread::spawn(move || {
        BufReader::new(listener.accept().unwrap().0).lines().next().unwrap().unwrap()
    });
    let mut client =
        VerifyingClient::trusting(node.into(), trust).with_retry_timeout(Duration::ZERO);
    assert!(client.account(&Address([1; 32])).await.is_err());
    let request = request.join().unwrap();
    assert!(request.split(['?', '&', ' ']).any(|it| it == "min_height=2"), "{request}");
}

#[test]
fn a_receipt_checks_offline_only_while_its_signers_are_not_known_to_have_retired() {
    let mut chain = Committee::new(4, 2, Hash([0; 32]));
    let (id, mut trust) = (*chain.genesis().chain_id(), Trust::new(chain.genesis()));
    let paid = account_key(0).transfer(&id, Address([7; 32]), 1, 0);
    let body = [vec![paid], Trailer::new(5, &[true]).records(1)].concat();
    let leaf = Body::of_final(&body, id, 1, Fees::ZERO).unwrap().leaf().unwrap();
    let state = Fragment::from_leaves(Position::ROOT, &[leaf]).unwrap();
    let tip = chain.extend(state.hash(), Vec::new(), vec![chain.change(Action::Add(candidate(4)))]);
    let (headers, certificate) = (vec![tip.block.header().clone()], tip.certificate.clone());
    let (receipt, proof) =
        (Receipt::of(id, 1, &body, 0).unwrap(), FinalProof { headers, certificate });
    let proven = ProvenReceipt { receipt, proof, path: state.encode() };
    assert_eq!(crate::verify_receipt(&trust, &proven).unwrap().transfer, paid);
    trust.advance(&tip.handover().unwrap()).unwrap();
    assert!(matches!(crate::verify_receipt(&trust, &proven), Err(VerifyError::Retired)));
}
