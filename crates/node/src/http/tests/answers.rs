//! What the routes say, and that a client can check it.

use kestrel_client::{
    AccountAnswer, Error, Payment, Receipt, RejectCode, Rejected, Submitted, TransferFate,
    VerifyError, VerifyingClient, retry, verify_account, verify_block,
};
use kestrel_ledger::{
    Action, ProofError, Trust,
    testing::{candidate, governor_key},
};
use kestrel_trie::NodeId;

use super::*;

const PROOF: AccountQuery = AccountQuery { min_height: None, stale: false, proof: true };

#[tokio::test]
async fn a_starting_node_streams_events_takes_transfers_and_refuses_the_rest() {
    let rig = Rig::starting(Limits::default());
    let mut events = rig.client.events().await.unwrap();
    let event = abstention(1, 2, "line\nbreak".into());
    rig.api.publish(event.clone());
    assert_eq!(events.next().await.unwrap(), Some(event));
    assert_eq!(rig.client.status().await.unwrap().height, None);
    assert_eq!(rig.client.submit(&[rig.pay(0, 1, 0)]).await.unwrap().accepted, 1);
    assert!(rig.request("GET", "/health/live").send().await.unwrap().status().is_success());
    let account = format!("/v1/accounts/{}", address(0));
    for path in [
        &account,
        "/v1/blocks/1",
        "/v1/validators",
        "/v1/handovers",
        "/health/ready",
        "/health/durable",
    ] {
        assert_eq!(refusal(rig.request("GET", path)).await, ErrorCode::NotYetAvailable, "{path}");
    }
}

#[tokio::test]
async fn an_account_behind_a_stub_or_below_the_asked_height_is_refused() {
    let rig = Rig::running();
    let later = AccountQuery { min_height: Some(1), ..PROOF };
    assert!(rig.client.account(&address(0), later).await.unwrap_err().is_retryable());
    let root = rig.committee.genesis().state_root();
    rig.state.0.lock().1 = Fragment::stub(NodeId::root(root));
    let refused = rig.client.account(&address(0), AccountQuery::default()).await.unwrap_err();
    assert_eq!(refused.code(), Some(ErrorCode::NotYetAvailable));
}

#[tokio::test]
async fn a_batch_lists_what_can_never_apply_and_the_rest_is_followed_to_its_block() {
    let mut rig = Rig::running();
    let good = rig.pay(0, 5, 0);
    let forged = Transfer { signature: rig.pay(0, 6, 0).signature, ..good };
    let answer = rig.client.submit(&[good, forged, rig.pay(1, 0, 0), good]).await.unwrap();
    let rejected = [(1, RejectCode::BadSignature), (2, RejectCode::ZeroAmount)]
        .map(|(index, code)| Rejected { index, code });
    assert_eq!(answer, Submitted { accepted: 2, rejected: rejected.into() });
    rig.chains[0].0.caught_up().await;
    assert_eq!(rig.client.transfer(&good.id()).await.unwrap(), TransferFate::Pending);

    rig.finalize(vec![good], Vec::new(), true).await;
    assert_eq!(rig.client.transfer(&good.id()).await.unwrap(), TransferFate::Final { height: 1 });
    let again = rig.client.submit(&[good, rig.pay(0, 6, 0)]).await.unwrap();
    assert_eq!(again.rejected, [Rejected { index: 1, code: RejectCode::StaleNonce }]);
}

#[tokio::test]
async fn of_two_equal_payments_only_the_one_in_the_block_gets_a_receipt_also_after_loading() {
    let mut rig = Rig::running();
    let client = VerifyingClient::new(rig.client.clone(), rig.committee.genesis());
    let prepare = async || client.clone().prepare(&account_key(0), address(9), 5).await.unwrap();
    let (paid, lost) = tokio::join!(prepare(), prepare());
    assert_eq!(paid.transfer.id(), lost.transfer.id());
    let saved = serde_json::to_string(&paid).unwrap();
    rig.finalize(Vec::new(), Vec::new(), true).await;
    rig.finalize(vec![paid.transfer], Vec::new(), true).await;
    rig.finalize(Vec::new(), Vec::new(), true).await;

    let send = async |payment: Payment| client.clone().send(&payment).await;
    assert!(matches!(send(lost).await, Err(Error::Conflict { height: 2, .. })));
    for payment in [paid, serde_json::from_str(&saved).unwrap()] {
        assert_eq!(send(payment).await.unwrap(), Receipt { id: paid.transfer.id(), height: 2 });
    }

    let mut forged = rig.client.block(2).await.unwrap();
    assert_eq!(verify_block(client.trust(), 1, &forged), Err(VerifyError::OtherBlock));
    forged.transfers = vec![lost.transfer];
    assert_eq!(verify_block(client.trust(), 2, &forged), Err(VerifyError::OtherBlock));
}

#[tokio::test]
async fn a_refusal_of_a_coming_header_says_where_the_chain_ends() {
    let mut rig = Rig::running();
    rig.finalize(Vec::new(), Vec::new(), true).await;
    let Err(Error::Api(refusal)) = rig.client.headers(2, 2).await else { panic!("no refusal") };
    assert_eq!((refusal.retryable, refusal.searched), (true, Some(vec![(0..=1).into()])));
    // Clients vary the path so.
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let paths = ["headers/+1", "blocks/+01", "blocks/+01/raw", &format!("headers/{:032}", 1)];
    let paths = paths.into_iter().chain(["headers/+0%3001", "blocks/0%301", "blocks/0%301/raw"]);
    for url in paths.map(|it| format!("{}/v1/{it}", rig.client.url())) {
        assert_eq!(http.get(&url).send().await.unwrap().status(), 200, "{url}");
    }
}

#[tokio::test]
async fn a_block_without_a_certificate_is_proven_by_its_descendants() {
    let mut rig = Rig::running();
    let transfers = vec![rig.pay(0, 5, 0), rig.pay(0, 5, 1)];
    rig.finalize(transfers.clone(), Vec::new(), false).await;
    rig.finalize(Vec::new(), Vec::new(), true).await;
    let (block, raw) = (rig.client.block(1).await.unwrap(), rig.client.raw_block(1).await.unwrap());
    assert_eq!((&block.transfers, block.hash), (&transfers, raw.digest()));
    assert_eq!((block.certificate.height, &block.certificate.signers[..]), (2, &[0, 1, 2][..]));
    let (trust, proof) = (Trust::new(rig.committee.genesis()), block.proof());
    assert_eq!(trust.verify_final(&proof), Ok(raw.header()));
    assert!(rig.client.block(3).await.unwrap_err().is_retryable());
}

#[tokio::test]
async fn a_verifying_client_follows_the_set_from_genesis_or_a_checkpoint() {
    let mut rig = Rig::running();
    let genesis = rig.committee.genesis().clone();
    let mut client = VerifyingClient::new(rig.client.clone(), &genesis);
    assert_eq!(client.account(&address(0)).await.unwrap().height, 0);
    for height in 1..=3 * EPOCH_BLOCKS {
        let add = rig.committee.change(Action::Add(candidate(4 + height as usize)));
        let changes = Vec::from_iter((height % EPOCH_BLOCKS == 1).then_some(add));
        rig.finalize(vec![rig.pay(0, 1, height - 1)], changes, true).await;
    }
    let verified = client.account(&address(0)).await.unwrap();
    assert_eq!((verified.height, verified.account), (12, Some(Account { balance: 88, nonce: 12 })));
    assert_eq!(client.trust().latest().len(), 7);

    let checkpoint = client.trust().checkpoint();
    let mut pinned = VerifyingClient::pinned(rig.client.clone(), &genesis, &checkpoint).unwrap();
    assert_eq!(pinned.account(&address(77)).await.unwrap().account, None);
}

#[tokio::test]
async fn a_verifying_client_takes_no_answer_from_a_set_that_it_knows_is_retired() {
    let mut rig = Rig::running();
    for height in 1..EPOCH_BLOCKS {
        let add = rig.committee.change(Action::Add(candidate(4)));
        rig.finalize(Vec::new(), Vec::from_iter((height == 1).then_some(add)), true).await;
    }
    let client = VerifyingClient::new(rig.client.clone(), rig.committee.genesis());
    let mut client = client.with_retry_timeout(Duration::ZERO);
    client.follow_sets().await.unwrap();
    assert_eq!(client.trust().latest().len(), 5);
    assert!(client.account(&address(0)).await.is_err());
    let who = address(0);
    let query = AccountQuery { proof: true, stale: true, ..AccountQuery::default() };
    let answer = retry(PATIENCE, || rig.client.account(&who, query)).await.unwrap();
    assert_eq!(verify_account(client.trust(), &who, &answer), Err(VerifyError::Retired));
    let block = rig.client.block(1).await.unwrap();
    assert_eq!(verify_block(client.trust(), 1, &block), Err(VerifyError::Retired));

    rig.finalize(Vec::new(), Vec::new(), true).await;
    let mut client = client.with_retry_timeout(PATIENCE);
    assert_eq!(client.account(&address(0)).await.unwrap().height, EPOCH_BLOCKS);
}

#[tokio::test]
async fn no_altered_answer_verifies() {
    let mut rig = Rig::running();
    rig.finalize(vec![rig.pay(0, 1, 0)], Vec::new(), true).await;
    let trust = Trust::new(rig.committee.genesis());
    let honest = rig.client.account(&address(0), PROOF).await.unwrap();
    let check = |alter: &dyn Fn(&mut AccountAnswer)| {
        let mut answer = honest.clone();
        alter(&mut answer);
        verify_account(&trust, &address(0), &answer).err()
    };
    assert_eq!(check(&|_| {}), None);
    assert_eq!(check(&|it| it.balance += 1), Some(VerifyError::Contradiction));
    assert_eq!(check(&|it| it.height += 1), Some(VerifyError::Contradiction));
    assert_eq!(check(&|it| it.exists = false), Some(VerifyError::Contradiction));
    assert_eq!(check(&|it| it.proof = None), Some(VerifyError::NoProof));
    assert!(check(&|it| it.proof.as_mut().unwrap().certificate = None).is_some());
    assert!(check(&|it| *it.proof.as_mut().unwrap().path.last_mut().unwrap() ^= 1).is_some());

    let (header, set) = (rig.committee.head().header().clone(), rig.committee.set().clone());
    let short = rig.committee.certify(&header, &set, 0..2);
    let verdict = check(&|it| it.proof.as_mut().unwrap().certificate = Some(short.clone()));
    assert_eq!(verdict, Some(VerifyError::Finality(ProofError::NoQuorum)));

    // Another account's true proof must not pass for this one's absence.
    let other = rig.client.account(&address(1), PROOF).await.unwrap();
    let absent = AccountAnswer { exists: false, balance: 0, nonce: 0, ..other };
    assert!(verify_account(&trust, &address(0), &absent).is_err());
}

#[tokio::test]
async fn changes_are_taken_in_order_and_only_with_authority() {
    let rig = Rig::running();
    let send = async |change: &Change| {
        retry(PATIENCE, || rig.client.change_validators(change)).await.map_err(|it| it.code())
    };
    let add = rig.committee.change(Action::Add(candidate(4)));
    let mut lone = Change::new(rig.committee.set(), add.action.clone());
    let genesis = rig.committee.genesis();
    lone.approve(genesis.chain_id(), genesis.governance(), &governor_key(0)).unwrap();
    let shrink = rig.committee.change(Action::Remove(node_key(0).mesh_key()));
    let twice = rig.committee.change_after(std::slice::from_ref(&add), add.action.clone());

    assert_eq!(send(&lone).await, Err(Some(ErrorCode::InvalidChange)));
    assert_eq!(send(&shrink).await, Err(Some(ErrorCode::InvalidChange)));
    assert!(rig.client.change_validators(&twice).await.unwrap_err().is_retryable());
    assert!(send(&add).await.is_ok() && send(&add).await.is_ok());
    assert_eq!(send(&twice).await, Err(Some(ErrorCode::InvalidChange)));
    let validators = retry(PATIENCE, || rig.client.validators()).await.unwrap();
    assert_eq!((validators.pending, validators.next_serial), (vec![add], 1));
}

#[tokio::test]
async fn a_plain_query_gets_the_same_reply_as_one_through_the_router() {
    for rig in [Rig::running(), Rig::starting(Limits::default())] {
        let reply = async |address: &str| {
            let request = rig.request("GET", &format!("/v1/accounts/{address}?proof=true"));
            let response = request.header("origin", "http://a.example").send().await.unwrap();
            let (status, mut headers) = (response.status(), response.headers().clone());
            headers.remove("date");
            (status, headers, response.bytes().await.unwrap())
        };
        let plain = address(1).to_string();
        let escaped = format!("%{:x}{}", plain.as_bytes()[0], &plain[1..]);
        assert_eq!(reply(&plain).await, reply(&escaped).await);
    }
}

#[tokio::test]
async fn a_jump_at_a_start_counts_its_skipped_blocks_from_the_stored_state() {
    let mut rig = Rig::starting(Limits::default());
    rig.state.0.lock().0 = 3;
    let mut events = rig.client.events().await.unwrap();
    let tips = Vec::from_iter((0..8).map(|_| rig.committee.step()));
    let rig = rig.attached();
    rig.api.publish_final(tips[7].block.header());
    let event = events.next().await.unwrap();
    assert!(matches!(event, Some(Event::Final { height: 8, skipped: Some(4), .. })), "{event:?}");
}

#[tokio::test]
async fn a_transfer_is_not_called_pending_by_a_node_that_may_have_missed_its_block() {
    let mut rig = Rig::starting(Limits::default());
    let transfer = rig.pay(0, 5, 0);
    rig.client.submit(&[transfer]).await.unwrap();
    let path = format!("/v1/transfers/{}", transfer.id());
    assert_eq!(refusal(rig.request("GET", &path)).await, ErrorCode::NotYetAvailable);
    rig = rig.attached();
    // Nobody is given block 1, so it cannot be fetched either.
    rig.committee.step();
    rig.finalize(Vec::new(), Vec::new(), true).await;
    rig.chains[0].0.caught_up().await;
    assert_eq!(refusal(rig.request("GET", &path)).await, ErrorCode::NotYetAvailable);
}
