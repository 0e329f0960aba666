//! Many accounts at one height.

use kestrel_client::{
    AccountsAnswer, AccountsQuery, Error, MAX_ADDRESSES, VerifyError, VerifyingClient,
    verify_accounts,
};
use kestrel_ledger::Trust;

use super::*;

fn query(addresses: &[Address]) -> AccountsQuery {
    AccountsQuery { addresses: addresses.into(), height: None, proof: true }
}

#[tokio::test]
async fn more_accounts_than_one_request_holds_come_in_order_at_one_height() {
    let mut rig = Rig::running();
    rig.finalize(vec![rig.pay(0, 5, 0)], Vec::new(), true).await;
    let known = [(0, Some(95)), (77, None), (9, Some(105))].map(|(it, has)| (address(it), has));
    let (addresses, balances): (Vec<_>, Vec<_>) =
        known.into_iter().cycle().take(MAX_ADDRESSES + 3).unzip();
    let too_many = rig.client.accounts(&query(&addresses)).await.unwrap_err();
    assert_eq!(too_many.code(), Some(ErrorCode::TooLarge));
    assert_eq!(rig.client.accounts(&query(&[])).await.unwrap().accounts, []);

    let mut client = VerifyingClient::new(rig.client.clone(), rig.committee.genesis());
    let verified = client.accounts(&addresses).await.unwrap();
    assert!(verified.iter().all(|it| it.height == 1));
    assert!(verified.iter().map(|it| it.account.map(|it| it.balance)).eq(balances));
    // This rig answers at its newest height, whichever is asked for.
    let other = client.accounts_at(&addresses[..3], 0).await;
    assert!(matches!(other, Err(Error::Verify(VerifyError::OtherBlock))));
}

#[tokio::test]
async fn no_altered_list_of_accounts_verifies() {
    let mut rig = Rig::running();
    rig.finalize(vec![rig.pay(0, 5, 0)], Vec::new(), true).await;
    let (trust, addresses) = (Trust::new(rig.committee.genesis()), [0, 9, 77].map(address));
    let honest = rig.client.accounts(&query(&addresses)).await.unwrap();
    let check = |alter: &dyn Fn(&mut AccountsAnswer)| {
        let mut answer = honest.clone();
        alter(&mut answer);
        verify_accounts(&trust, &addresses, &answer).err()
    };
    let false_ = Some(VerifyError::Contradiction);
    assert_eq!(check(&|_| {}), None);
    assert_eq!(check(&|it| it.accounts.swap(0, 1)), false_);
    assert_eq!(check(&|it| it.accounts.truncate(2)), false_);
    assert_eq!(check(&|it| it.accounts.push(it.accounts[0])), false_);
    assert_eq!(check(&|it| it.accounts[2].exists = true), false_);
    let of_one = rig.client.accounts(&query(&addresses[..1])).await.unwrap().proof;
    assert_eq!(check(&|it| it.proof = of_one.clone()), Some(VerifyError::OtherAccount));
}

#[tokio::test]
async fn one_account_behind_a_stub_has_the_whole_list_refused() {
    let rig = Rig::running();
    let partial = rig.state.0.lock().1.prove(Position::ROOT, &[address(0).key()]).unwrap();
    rig.state.0.lock().1 = partial;
    assert!(rig.client.accounts(&query(&[address(0); 2])).await.is_ok());
    let refused = rig.client.accounts(&query(&Vec::from_iter((0..10).map(address)))).await;
    assert_eq!(refused.unwrap_err().code(), Some(ErrorCode::NotYetAvailable));
}
