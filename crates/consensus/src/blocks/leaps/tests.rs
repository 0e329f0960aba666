//! A real marshal that stands still while epochs pass.

use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

use commonware_consensus::types::{Epoch, Round};
use commonware_cryptography::Signer;
use commonware_parallel::Rayon;
use commonware_runtime::{
    Spawner, Supervisor,
    buffer::paged::{CacheRef, page_size},
};
use commonware_utils::NZUsize;
use kestrel_ledger::{
    Block,
    testing::{Committee, node_key},
};
use kestrel_trie::Hash;
use tokio::{
    sync::{oneshot, watch},
    time::timeout,
};

use crate::{
    blocks::{
        relay::Relay,
        start::{Parts, Started, start},
    },
    config::Config,
    params::Timing,
    progress::Progress,
    runtime::{self, WORKERS},
    signing::{
        guard::Guard,
        scheme::{Guarded, Schemes},
    },
    transport::{members::Members, mesh, routes::Routes},
    vote_store::VoteStore,
};

const EPOCH_BLOCKS: u64 = 4;

/// Runs `test` beside a marshal that stands still until the senders are dropped.
fn with_stalled_marshal(
    test: impl AsyncFnOnce(Committee, Schemes, Started, Vec<mpsc::Sender<()>>),
) {
    let folder = tempfile::tempdir().unwrap();
    let votes = Arc::new(VoteStore::open(folder.path()).unwrap());
    let ran = runtime::run(votes, Default::default(), async |context| {
        let committee = Committee::new(4, EPOCH_BLOCKS, Hash([0; 32])).with_contexts();
        let (key, genesis) = (node_key(0), committee.genesis().clone());
        let (me, schemes) = (key.mesh().public_key(), Schemes::default());
        let config = Config::new(folder.path().into(), ([127, 0, 0, 1], 0).into());
        let (members, status) = (Members::default(), Arc::default());
        let mesh =
            mesh::start(context.child("mesh"), &config, &key, &genesis, members.clone(), &status);
        let routes = Arc::new(Routes::new(mesh.connected, 0, Timing { block: config.block_time }));
        let progress = Arc::new(Progress::new(status));
        let strategy = Rayon::new(NZUsize!(1)).unwrap();
        let (relay, _) = Relay::new(
            mesh.pieces.0,
            routes,
            progress,
            &key,
            genesis.clone(),
            strategy.clone(),
            Timing { block: config.block_time },
        );
        let parts = Parts {
            me,
            genesis: genesis.clone(),
            schemes: schemes.clone(),
            members,
            blocker: mesh.blocker,
            relay: relay.into(),
            requests: mesh.block_requests,
            cache: CacheRef::new(page_size(4096), NZUsize!(16)),
            strategy,
        };
        let started = start(context.child("blocks"), parts).await;

        // Marshal cannot run while these hold every worker.
        let mut stalls = Vec::new();
        for _ in 0..WORKERS {
            let ((holds, is_held), (stall, ends)) = (oneshot::channel(), mpsc::channel::<()>());
            let _holder = context.child("stall").spawn(async move |_| {
                holds.send(()).unwrap();
                let _ = ends.recv();
            });
            is_held.await.unwrap();
            stalls.push(stall);
        }
        test(committee, schemes, started, stalls).await;
        Ok(())
    });
    ran.unwrap();
}

#[test]
fn leaps_that_marshal_gets_to_many_epochs_later_end_at_the_newest_tip() {
    with_stalled_marshal(async |mut committee, schemes, started, stall| {
        let Started { blocks, delivery, task } = started;
        let (key, genesis) = (node_key(0), committee.genesis().clone());
        let me = key.mesh().public_key();
        let guard = Arc::new(Guard::new(me, Round::zero(), None, std::time::Instant::now()));
        let mut skipped = Vec::new();
        for _ in 0..10 * EPOCH_BLOCKS {
            let tip = committee.step();
            let scheme = || Guarded::new(&genesis, &tip.set, &key, guard.clone());
            blocks.leap_to(&tip, schemes.ensure(tip.certificate.proposal.round.epoch(), scheme));
            skipped.push(Arc::downgrade(&tip.block));
        }
        let held = skipped.iter().filter(|block| block.strong_count() > 0).count();
        // The newest tip's scheme goes too.
        for epoch in 11..20 {
            let scheme = || Guarded::new(&genesis, committee.set(), &key, guard.clone());
            schemes.ensure(Epoch::new(epoch), scheme);
        }
        drop(stall);

        let (newest, delivered) = (committee.head().height(), watch::Sender::new(0));
        let hand_over =
            async |block: Arc<Block>, _| delivered.send_modify(|it| *it = block.height());
        let mut heights = delivered.subscribe();
        // Only a hang takes this long.
        let arrival = timeout(Duration::from_secs(90), heights.wait_for(|it| *it == newest));
        tokio::select! {
            failed = task => panic!("{failed}"),
            failed = delivery.run(hand_over) => panic!("{failed}"),
            arrived = arrival => assert!(arrived.is_ok(), "it has not leapt to the newest tip"),
        }
        assert_eq!(held, 2, "only the first and the newest block stay in memory");
    });
}
