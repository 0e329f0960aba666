use kestrel_ledger::{Digest, Signature, Transfer};
use kestrel_trie::Hash;

use super::*;
use crate::FinalTransfer;

const OWN: Address = Address([1; 32]);
const OTHER: Address = Address([2; 32]);
const FEES: Fees = Fees { transfer: 1, account: 10 };

fn row(
    height: u64,
    [from, to]: [Address; 2],
    amount: u64,
    nonce: u64,
    fee: Option<u64>,
) -> AccountPayment {
    let transfer = Transfer { from, to, amount, nonce, signature: Signature([0; 64]) };
    AccountPayment { height, timestamp: 0, transfer: FinalTransfer::new(&transfer, 0, fee) }
}

/// Newest first. They leave a balance of 63.
fn rows() -> Vec<AccountPayment> {
    vec![
        row(8, [OTHER, OWN], 5, 1, None),
        row(6, [OWN, OWN], 7, 1, Some(1)),
        row(4, [OWN, OTHER], 30, 0, Some(11)),
        row(2, [OTHER, OWN], 100, 0, None),
    ]
}

fn walk(period: Period, payments: Vec<AccountPayment>, next: Option<&str>) -> Option<Statement> {
    let (account, block, state_root) =
        (Some(Account { balance: 63, nonce: 2 }), Digest([0; 32]), Hash::EMPTY);
    let proven =
        Verified { height: 9, block, timestamp: 0, state_root, account, is_handover: false };
    let mut walk = Walk::new(OWN, proven, &period, &[]);
    let next = next.map(|it| it.parse().unwrap());
    let (chain_id, (searched, receipts, proof)) = (ChainId([0; 32]), Default::default());
    let page = AccountPayments { chain_id, payments, searched, next, receipts, proof };
    walk.take(walk.query()?, &page, &[], FEES).map(|()| walk.statement(false))
}

fn balances(statement: &Statement) -> Vec<Option<u64>> {
    [statement.opening].into_iter().chain(statement.lines.iter().map(|it| it.balance)).collect()
}

#[test]
fn balances_run_back_from_the_proven_one_also_through_rows_after_the_period() {
    let all = walk(Period::Last(50), rows(), None).unwrap();
    assert_eq!(balances(&all), [0, 100, 59, 58, 63].map(Some));
    let part = walk(Period::Heights(3..=5), rows()[..3].into(), None).unwrap();
    assert_eq!((balances(&part), part.heights), ([100, 59].map(Some).into(), 3..=5));
}

#[test]
fn no_balance_is_given_before_a_fee_that_is_unknown() {
    let mut rows = rows();
    rows[2].transfer.fee = None;
    let statement = walk(Period::Last(50), rows, None).unwrap();
    assert_eq!(balances(&statement), [None, None, Some(59), Some(58), Some(63)]);
}

#[test]
fn a_page_that_cannot_be_true_is_refused() {
    let lies: [fn(&mut Vec<AccountPayment>); 10] = [
        |rows| rows[1] = row(6, [OWN, OWN], 7, 0, Some(1)),
        |rows| _ = rows.remove(1),
        |rows| rows.insert(0, rows[0]),
        |rows| rows.swap(0, 1),
        |rows| rows[0].height = 10,
        |rows| rows[0].height = u64::MAX,
        |rows| rows[0].transfer.amount = 4,
        |rows| rows[0] = row(8, [OTHER, OTHER], 5, 1, None),
        |rows| rows[0] = row(8, [OTHER, OWN], 64, 1, None),
        |rows| rows[2].transfer.fee = Some(12),
    ];
    for (at, lie) in lies.into_iter().enumerate() {
        let mut rows = rows();
        lie(&mut rows);
        assert_eq!(walk(Period::Last(50), rows, None), None, "{at}");
    }
    assert_eq!(walk(Period::Last(3), rows(), None), None);
    // No progress, and a next page that would repeat a row.
    assert_eq!(walk(Period::Last(50), Vec::new(), Some("10.0")), None);
    assert_eq!(walk(Period::Last(50), rows(), Some("3.0")), None);
}
