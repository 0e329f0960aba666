//! The mailbox of `marshal`, the engine's one task that stores blocks and puts final ones in order.

use commonware_consensus::marshal::{coding::Coding, core::Mailbox};
use commonware_cryptography::{Sha256, ed25519::PublicKey};
use kestrel_ledger::{Block, engine};

use crate::signing::scheme::Guarded;

pub(super) type Marshal = Mailbox<Guarded, Coding<Block, engine::Coding, Sha256, PublicKey>>;
