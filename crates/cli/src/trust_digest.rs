//! One word that stands for a genesis and a checkpoint, so that the files can come from anyone.

use std::{fmt, str::FromStr};

use kestrel_ledger::{ChainId, Checkpoint, Genesis, Trust, ValidatorSet};
use sha2::{Digest, Sha256};

/// The chain id, a checkpoint's time, and a hash of all that those leave out. The time is a part of
/// it, so a digest that is left in a script expires as the checkpoint would.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrustDigest {
    chain: ChainId,
    in_office_ms: u64,
    hash: [u8; 32],
}

impl TrustDigest {
    pub fn of(genesis: &Genesis, Checkpoint { set, in_office_ms, .. }: &Checkpoint) -> Self {
        let hash = Sha256::new_with_prefix("kestrel/trust/v1")
            .chain_update(genesis.chain_id().0)
            .chain_update(genesis.protocol().to_be_bytes())
            .chain_update((genesis.validators().block_limit(genesis) as u64).to_be_bytes())
            .chain_update(set.digest().0)
            .chain_update(in_office_ms.to_be_bytes());
        Self {
            chain: *genesis.chain_id(),
            in_office_ms: *in_office_ms,
            hash: hash.finalize().into(),
        }
    }

    pub fn is_of(&self, genesis: &Genesis) -> bool {
        self.chain == *genesis.chain_id()
    }

    /// Trust in `set`, if this stands for it.
    pub fn pin(&self, genesis: &Genesis, set: &ValidatorSet) -> Option<Trust> {
        let Self { chain: chain_id, in_office_ms, .. } = *self;
        let checkpoint = Checkpoint { chain_id, set: set.clone(), in_office_ms };
        Trust::pinned(genesis, &checkpoint).ok().filter(|_| Self::of(genesis, &checkpoint) == *self)
    }
}

impl fmt::Display for TrustDigest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}", self.chain, self.in_office_ms, hex::encode(self.hash))
    }
}

impl FromStr for TrustDigest {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = |text: &str| hex::FromHex::from_hex(text).ok();
        let parse = || match text.trim().split('-').collect::<Vec<_>>()[..] {
            [chain, time, hash] => Some(Self {
                chain: ChainId(bytes(chain)?),
                in_office_ms: time.parse().ok()?,
                hash: bytes(hash)?,
            }),
            _ => None,
        };
        parse().ok_or("expected all that `kestrel validator checkpoint --digest` prints")
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::Committee;

    use super::*;

    #[test]
    fn a_digest_pins_only_its_own_genesis_set_and_time() {
        let [chain, other] = [4, 5].map(|size| Committee::new(size, 2, kestrel_trie::Hash::EMPTY));
        let (genesis, set) = (chain.genesis(), chain.set());
        let checkpoint = Checkpoint { in_office_ms: 77, ..Trust::new(genesis).checkpoint() };
        let text = TrustDigest::of(genesis, &checkpoint).to_string();
        let digest: TrustDigest = text.parse().unwrap();
        assert_eq!(digest.pin(genesis, set).unwrap().checkpoint(), checkpoint);

        for outside_chain_id in ["protocol", "block_limit"] {
            let mut edited = serde_json::to_value(genesis).unwrap();
            edited[outside_chain_id] = 2.into();
            assert!(digest.pin(&serde_json::from_value(edited).unwrap(), set).is_none());
        }
        assert!(genesis.chain_id().to_string().parse::<TrustDigest>().is_err());
        assert!(digest.pin(genesis, other.set()).is_none());
        assert!(digest.pin(other.genesis(), set).is_none());
        let later: TrustDigest = text.replace("-77-", "-78-").parse().unwrap();
        assert!(later.pin(genesis, set).is_none());
        assert!(text[..text.len() - 2].parse::<TrustDigest>().is_err());
    }
}
