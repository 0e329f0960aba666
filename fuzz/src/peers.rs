//! The other messages between nodes.

use bytes::Bytes;
use commonware_codec::{Decode, Encode};
use commonware_consensus::{
    marshal::coding::types::{CodedBlock, Shard},
    simplex::types::{Certificate, Finalize, Vote},
};
use commonware_cryptography::{Digested, Sha256};
use commonware_parallel::Sequential;
use kestrel_chain::fuzzing as chain;
use kestrel_consensus::fuzzing as consensus;
use kestrel_ledger::{
    Block, MAX_VALIDATORS,
    engine::{self, Coding, Commitment, Scheme},
    testing::node_key,
};
use kestrel_mempool::fuzzing as mempool;
use kestrel_net::{Lane, fuzzing as net};

use crate::{
    fixture::{CHAIN, of_tips},
    target::{Seeds, Target, is_canonical},
};

pub fn targets() -> Vec<Target> {
    let addresses = ["0.0.0.0:9002", "10.0.0.7:1\n[fd00::7]:9002\nnode.example.org:9002"];
    let forwarded = mempool::messages(CHAIN.changes.clone(), CHAIN.transfers.clone());
    vec![
        Target::stable("net_hello", vec![net::hello_from(77, Lane::Bulk)], net::hello),
        Target::stable("net_greeting", addresses.map(Vec::from).into(), net::greeting),
        // The code's tables are made at its first use.
        Target::new("quic_parity", vec![net::short_group()], net::parity).with_slack(16 << 20),
        Target::canonical("chain_request", chain::requests(), chain::request),
        Target::canonical("chain_reply", of_tips(chain::replies).concat(), chain::reply),
        Target::canonical("chain_record", of_tips(chain::records).concat(), chain::record),
        Target::stable("chain_object", of_tips(chain::object_of).concat(), chain::object),
        Target::canonical("mempool_message", forwarded, mempool::message),
        Target::canonical("consensus_inquiry", consensus::inquiries(), consensus::inquiry),
        Target::canonical(
            "consensus_piece",
            consensus::pieces(CHAIN.transfers[0]),
            consensus::piece,
        ),
        Target::canonical(
            "consensus_slice",
            of_tips(|tip| consensus::slices(&tip.block)).concat(),
            consensus::slice,
        ),
        Target::new("consensus_mesh", mesh_messages(), mesh_message),
    ]
}

/// The engine's votes, certificates and shards, with our types and limits in them.
fn mesh_message(bytes: &[u8]) -> bool {
    fn takes<T: Decode + Encode>(bytes: &[u8], limit: T::Cfg) -> bool {
        let value = T::decode_cfg(Bytes::copy_from_slice(bytes), &limit);
        is_canonical(bytes, value.ok().map(|value| value.encode()))
    }
    takes::<Vote<Scheme, Commitment>>(bytes, ())
        | takes::<Certificate<Scheme, Commitment>>(bytes, MAX_VALIDATORS)
        | takes::<Shard<Block, Coding, Sha256>>(bytes, Block::MAX_SIZE)
}

fn mesh_messages() -> Seeds {
    let (tip, namespace) = (&CHAIN.tips[0], engine::namespace(CHAIN.genesis.chain_id()));
    let signer = Scheme::signer(&namespace, tip.set.participants(), node_key(0).vote().clone());
    let proposal = &tip.certificate.proposal;
    let vote = Vote::Finalize(Finalize::sign(&signer.unwrap(), proposal.clone()).unwrap());
    let certificate = Certificate::<Scheme, _>::Finalization(tip.certificate.to_finalization());
    let block = Digested::<Block>::precomputed(tip.block.clone(), tip.block.digest().into());
    let coding =
        CodedBlock::<_, Coding, Sha256>::encode(block, proposal.payload.config(), &Sequential);
    let coded = futures::executor::block_on(coding);
    coded.shards(&Sequential);
    [vote.encode(), certificate.encode(), coded.shard(1).unwrap().encode()].map(Vec::from).into()
}
