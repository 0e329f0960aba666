//! One word that stands for a genesis and a checkpoint, so that the files can come from anyone.

use std::{fmt, str::FromStr};

use kestrel_ledger::{ChainId, Checkpoint, Genesis, Trust, ValidatorSet};
use sha2::{Digest, Sha256};

/// The chain id, or that followed by a checkpoint's time and a hash of the rest. The time is a part of
/// it, so a digest that is left in a script expires as the checkpoint would.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrustDigest {
    chain: ChainId,
    checkpoint: Option<(u64, [u8; 32])>,
}

impl TrustDigest {
    pub fn of(genesis: &Genesis, Checkpoint { set, in_office_ms, .. }: &Checkpoint) -> Self {
        let hash = Sha256::new_with_prefix("kestrel/trust/v1")
            .chain_update(genesis.chain_id().0)
            .chain_update(genesis.protocol().to_be_bytes())
            .chain_update(set.digest().0)
            .chain_update(in_office_ms.to_be_bytes());
        Self {
            chain: *genesis.chain_id(),
            checkpoint: Some((*in_office_ms, hash.finalize().into())),
        }
    }

    pub fn is_of(&self, genesis: &Genesis) -> bool {
        self.chain == *genesis.chain_id()
    }

    /// Trust in `set`, if this stands for it.
    pub fn pin(&self, genesis: &Genesis, set: &ValidatorSet) -> Option<Trust> {
        let Some((in_office_ms, _)) = self.checkpoint else {
            return (self.is_of(genesis) && set == genesis.validators())
                .then(|| Trust::new(genesis));
        };
        let checkpoint = Checkpoint { chain_id: self.chain, set: set.clone(), in_office_ms };
        Trust::pinned(genesis, &checkpoint).ok().filter(|_| Self::of(genesis, &checkpoint) == *self)
    }
}

impl fmt::Display for TrustDigest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.chain)?;
        self.checkpoint.map_or(Ok(()), |(time, hash)| write!(f, "-{time}-{}", hex::encode(hash)))
    }
}

impl FromStr for TrustDigest {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = |text: &str| hex::FromHex::from_hex(text).ok();
        let parse = || match text.trim().split('-').collect::<Vec<_>>()[..] {
            [chain] => Some(Self { chain: ChainId(bytes(chain)?), checkpoint: None }),
            [chain, time, hash] => Some(Self {
                chain: ChainId(bytes(chain)?),
                checkpoint: Some((time.parse().ok()?, bytes(hash)?)),
            }),
            _ => None,
        };
        parse().ok_or(
            "expected a chain id, or all that `kestrel validator checkpoint --digest` prints",
        )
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

        let mut edited = serde_json::to_value(genesis).unwrap();
        edited["protocol"] = 2.into();
        assert!(digest.pin(&serde_json::from_value(edited).unwrap(), set).is_none());
        assert!(digest.pin(genesis, other.set()).is_none());
        assert!(digest.pin(other.genesis(), set).is_none());
        let later: TrustDigest = text.replace("-77-", "-78-").parse().unwrap();
        assert!(later.pin(genesis, set).is_none());
        assert!(text[..text.len() - 2].parse::<TrustDigest>().is_err());
    }
}
