//! Final blocks and headers in JSON.

use std::ops::RangeInclusive;

use kestrel_ledger::{Block, Certificate, Digest, FinalProof, Header, Transfer};
use kestrel_trie::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::schema::{self, Hex, Hex32};

/// A final block, with all that is needed to check that it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockAnswer {
    /// Height 1 follows genesis.
    pub height: u64,
    /// The digest of its header.
    #[schema(value_type = Hex32)]
    pub hash: Digest,
    /// The `hash` of the block before.
    #[schema(value_type = Hex32)]
    pub parent: Digest,
    /// The state after it.
    #[schema(value_type = Hex32)]
    pub state_root: Hash,
    /// The proposer's clock, in Unix milliseconds.
    pub timestamp: u64,
    /// The epoch in which it was proposed.
    pub epoch: u64,
    /// The view in which it was first proposed.
    pub view: u64,
    /// The encoded header, from which all of the above follows.
    #[schema(value_type = Hex)]
    pub header: Header,
    /// Its own certificate, or that of its nearest certified descendant.
    pub certificate: BlockCertificate,
    /// In the order in which they apply.
    #[schema(value_type = Vec<schema::Transfer>)]
    pub transfers: Vec<Transfer>,
}

/// A quorum's finalize votes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockCertificate {
    /// The height of the block that was voted for.
    pub height: u64,
    /// The epoch of the votes.
    pub epoch: u64,
    /// The view of the votes.
    pub view: u64,
    /// Indices into that epoch's validator set.
    pub signers: Vec<usize>,
    /// The whole certificate.
    #[schema(value_type = Hex)]
    pub encoded: Certificate,
    /// The headers after the block's, up to the one voted for. Usually there are none.
    #[schema(value_type = Vec<Hex>)]
    pub headers: Vec<Header>,
}

impl BlockAnswer {
    /// From a block and the proof that it is final.
    pub fn new(block: &Block, FinalProof { headers, certificate }: FinalProof) -> Self {
        let header = block.header().clone();
        Self {
            height: header.height,
            hash: block.digest(),
            parent: header.parent,
            state_root: header.state_root,
            timestamp: header.timestamp,
            epoch: header.epoch(),
            view: header.view(),
            certificate: BlockCertificate {
                height: headers.last().unwrap_or(&header).height,
                epoch: certificate.epoch(),
                view: certificate.view(),
                signers: certificate.signers().collect(),
                encoded: certificate,
                headers: headers.into_iter().skip(1).collect(),
            },
            header,
            transfers: block.records().to_vec(),
        }
    }

    /// The proof that `header` is final, as `Trust::verify_final` takes it.
    pub fn proof(&self) -> FinalProof {
        let headers = [&self.header].into_iter().chain(&self.certificate.headers);
        FinalProof {
            headers: headers.cloned().collect(),
            certificate: self.certificate.encoded.clone(),
        }
    }
}

/// The answer of `GET /v1/headers/HEIGHT`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Headers {
    /// From that height downwards.
    #[schema(value_type = Vec<Hex>)]
    pub headers: Vec<Header>,
}

impl Headers {
    /// A page ends at a multiple of this.
    pub const PAGE: u64 = 1024;

    /// The heights in the answer for those from `top` down to `bottom`.
    pub fn page(top: u64, bottom: u64) -> RangeInclusive<u64> {
        bottom.max(top - top % Self::PAGE).max(1)..=top
    }
}
