//! What blocks do to accounts, as sums that need neither the order of the transfers nor other accounts.

pub(crate) mod fees;
pub(crate) mod scan;
pub(crate) mod sum;
