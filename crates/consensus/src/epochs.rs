//! Puts the parts together, and runs one engine for each epoch.
//!
//! The node's tip alone drives this. An epoch's last block, once final, stops that epoch's engine
//! and starts the next. A tip that consensus did not bring itself, at the start or after an
//! absence, becomes the point from which it goes on.

use std::{
    convert::Infallible,
    future::pending,
    num::NonZeroUsize,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use commonware_codec::Encode;
use commonware_consensus::{
    simplex::{self, Engine, Floor, ForwardPolicy, SkipBudget, SkipPolicy},
    types::{Epoch, Round, View, ViewDelta},
};
use commonware_cryptography::{Signer, certificate::Scheme, ed25519::PublicKey};
use commonware_p2p::authenticated::lookup::Oracle;
use commonware_parallel::Rayon;
use commonware_runtime::{
    Handle, Strategizer, Supervisor,
    buffer::paged::{CacheRef, page_size},
    tokio::Context,
};
use commonware_utils::{NZUsize, NonZeroDuration};
use kestrel_ledger::{Digest, Genesis, NodeKey, Tip, ValidatorSet, engine::Commitment};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{
    Config, Error,
    automaton::Adapter,
    blocks,
    config::Timing,
    fence::{Marks, Prober, journal_partition},
    guard::{Guard, Guarded},
    handle::Status,
    host::Host,
    mesh::{self, Members, Outlet, Sorter, Tap},
    outbox::Outbox,
    pace::Pace,
    progress::{Entry, Progress},
    review::Reviews,
    roster::{Roster, Schemes},
};

/// The size of each of the engine's file buffers.
pub(crate) const BUFFER: NonZeroUsize = NZUsize!(64 * 1024);

pub(crate) struct Setup {
    pub config: Config,
    pub key: NodeKey,
    pub genesis: Genesis,
    pub tip: watch::Receiver<Option<Tip>>,
    pub host: Arc<dyn Host>,
    pub status: Arc<Status>,
}

pub(crate) async fn run(context: Context, setup: Setup) -> Result<Infallible, Error> {
    let Setup { config, key, genesis, tip, host, status } = setup;
    let me = key.mesh().public_key();
    let marks = Arc::new(Marks::new(context.child("marks")));
    let guard = Arc::new(Guard::new(me.clone(), marks.highest().await?));
    let progress = Arc::new(Progress::new(status.clone(), host.clone()));
    let (members, schemes) = (Members::default(), Schemes::default());
    let cache = CacheRef::new(page_size(4096), NZUsize!(256));
    let cores = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
    let strategy = context.strategy(cores.min(NZUsize!(2)));

    let mesh =
        mesh::start(context.child("mesh"), config.listen, &key, &genesis, members.clone(), &status);
    let outbox = Arc::new(Outbox {
        votes: mesh.votes.0,
        certificates: mesh.certificates.0,
        connected: mesh.connected.clone(),
        guard: guard.clone(),
        host: host.clone(),
        sent: Mutex::default(),
    });
    let prober = Prober {
        started: config.started,
        guard: guard.clone(),
        marks: marks.clone(),
        progress: progress.clone(),
        outbox: outbox.clone(),
        connected: mesh.connected,
        status,
    };
    let sorters = Sorters::default();
    let mut membership = Membership { members: members.clone(), me: me.clone(), seen: None };
    membership.follow(&genesis, tip.borrow().as_ref());

    // The mesh is connecting while this opens the disk.
    let chain = async {
        let parts = blocks::Parts {
            me,
            genesis: genesis.clone(),
            schemes: schemes.clone(),
            members,
            blocker: mesh.blocker.clone(),
            shards: mesh.shards,
            requests: mesh.block_requests,
            cache: cache.clone(),
            strategy: strategy.clone(),
        };
        let started = blocks::start(context.child("blocks"), parts).await?;
        let reviews = Arc::new(Reviews {
            host: host.clone(),
            blocks: started.blocks,
            guard,
            outbox,
            progress,
            pace: Mutex::new(Pace::new(config.block_time)),
            epochs: genesis.epochs(),
            timing: Timing { block: config.block_time },
            open: Mutex::default(),
        });
        let epochs = Epochs {
            context: context.child("epochs"),
            key,
            genesis,
            origin: started.origin,
            reached: started.delivery.reached.clone(),
            reviews: reviews.clone(),
            membership,
            schemes,
            marks,
            sorters: &sorters,
            requests: mesh.certificate_requests.0,
            blocker: mesh.blocker,
            cache,
            strategy,
        };
        tokio::select! {
            failed = started.task => failed,
            failed = started.delivery.run(&*host, &reviews) => failed,
            failed = epochs.run(tip) => failed,
        }
    };
    tokio::select! {
        failed = mesh.task => failed,
        failed = sorters.votes.run(mesh.votes.1) => failed,
        failed = sorters.certificates.run(mesh.certificates.1) => failed,
        failed = sorters.requests.run(mesh.certificate_requests.1) => failed,
        failed = prober.run(mesh.probes) => failed,
        failed = chain => failed,
    }
}

#[derive(Default)]
struct Sorters {
    votes: Sorter,
    certificates: Sorter,
    requests: Sorter,
}

/// Keeps the mesh's members in step with the tip.
struct Membership {
    members: Members,
    me: PublicKey,
    /// The current set, and how many changes to it have been accepted.
    seen: Option<(Digest, usize)>,
}

impl Membership {
    fn follow(&mut self, genesis: &Genesis, tip: Option<&Tip>) {
        let set = tip.map_or(genesis.validators(), |tip| &tip.next_set);
        let changes =
            tip.map_or(&[][..], |tip| tip.block.header().carried_changes(genesis.epochs()));
        let seen = Some((set.digest(), changes.len()));
        if std::mem::replace(&mut self.seen, seen) != seen {
            let upcoming = set.apply(changes, 0).unwrap_or_else(|_| set.clone());
            self.members.set(&self.me, set, &upcoming);
        }
    }
}

struct Epochs<'a> {
    context: Context,
    key: NodeKey,
    genesis: Genesis,
    origin: Commitment,
    /// The highest block that consensus has brought itself.
    reached: Arc<AtomicU64>,
    reviews: Arc<Reviews>,
    membership: Membership,
    schemes: Schemes,
    marks: Arc<Marks>,
    sorters: &'a Sorters,
    requests: Outlet,
    blocker: Oracle<PublicKey>,
    cache: CacheRef,
    strategy: Rayon,
}

impl Epochs<'_> {
    async fn run(mut self, mut tips: watch::Receiver<Option<Tip>>) -> Result<Infallible, Error> {
        let mut current: Option<Epoch> = None;
        let mut engine: Option<Handle<()>> = None;
        loop {
            let tip = tips.borrow_and_update().clone();
            let height = tip.as_ref().map_or(0, |tip| tip.block.height());
            let epoch = Epoch::new(self.genesis.epochs().of(height + 1));
            self.membership.follow(&self.genesis, tip.as_ref());
            let leapt = tip.as_ref().is_some_and(|tip| self.take_in(tip));

            if current < Some(epoch) {
                current = Some(epoch);
                if let Some(engine) = engine.take() {
                    engine.abort();
                    let _ = engine.await;
                }
                engine = self.begin(epoch, tip.as_ref()).await?;
            } else if let Some(tip) = tip.filter(|_| leapt) {
                let certificate = Entry::Finalization(tip.certificate.to_finalization());
                let me = self.membership.me.clone();
                self.sorters.certificates.deliver(me, epoch, certificate.encode().into());
            }

            let stopped = async {
                match &mut engine {
                    Some(engine) => drop(engine.await),
                    None => pending().await,
                }
            };
            tokio::select! {
                () = stopped => return Err(Error::Stopped("the engine")),
                changed = tips.changed() => changed.map_err(|_| Error::Stopped("the node's chain"))?,
            }
        }
    }

    /// Returns whether consensus had to leap to get to `tip`.
    fn take_in(&self, tip: &Tip) -> bool {
        let Reviews { guard, progress, blocks, .. } = &*self.reviews;
        let round = tip.certificate.proposal.round;
        let scheme = self.scheme(round.epoch(), &tip.set);
        guard.observe_final(
            tip.block.header().context.round,
            Arc::new(scheme.participants().clone()),
        );
        progress.finalize(round);
        let is_member = tip.next_set.index_of(&self.key.mesh_key()).is_some();
        let leaps = is_member && tip.block.height() > self.reached.load(SeqCst);
        if leaps {
            blocks.leap_to(tip);
        }
        leaps
    }

    fn scheme(&self, epoch: Epoch, set: &ValidatorSet) -> Guarded {
        let guard = &self.reviews.guard;
        self.schemes.ensure(epoch, || Guarded::new(&self.genesis, set, &self.key, guard.clone()))
    }

    /// Starts the engine of `epoch`, if this node is one of its validators.
    async fn begin(&self, epoch: Epoch, tip: Option<&Tip>) -> Result<Option<Handle<()>>, Error> {
        let set = tip.map_or(self.genesis.validators(), |tip| &tip.next_set);
        let roster = Roster::new(epoch, set.clone(), self.scheme(epoch, set));
        self.reviews.progress.begin(&roster);
        if roster.me().is_none() {
            return Ok(None);
        }
        let floor = match tip.map(|tip| &tip.certificate) {
            None => Floor::Genesis(self.origin),
            Some(last) if last.epoch() < epoch.get() => Floor::Genesis(last.proposal.payload),
            Some(certificate) => Floor::Finalized(certificate.to_finalization()),
        };
        self.marks.mark(Round::new(epoch, View::zero())).await?;
        let engine = self.start_engine(roster, floor);
        self.marks.forget_before(epoch).await?;
        Ok(Some(engine))
    }

    fn start_engine(&self, roster: Roster, floor: Floor<Guarded, Commitment>) -> Handle<()> {
        let (epoch, timing) = (roster.epoch, self.reviews.timing);
        let adapter = Adapter::new(roster.clone(), self.reviews.clone());
        let config = simplex::Config {
            scheme: roster.scheme.clone(),
            elector: roster.clone(),
            blocker: self.blocker.clone(),
            automaton: adapter.clone(),
            relay: adapter.clone(),
            reporter: adapter,
            track_historical_votes: false,
            strategy: self.strategy.clone(),
            partition: journal_partition(epoch),
            mailbox_size: NZUsize!(256),
            epoch,
            floor,
            replay_buffer: BUFFER,
            write_buffer: BUFFER,
            page_cache: self.cache.clone(),
            leader_timeout: timing.leader(),
            certification_timeout: timing.certification(),
            timeout_retry: timing.retry(),
            view_retention: ViewDelta::new(4),
            skip: SkipPolicy::Enabled {
                timeout: timing.silence(),
                budget: SkipBudget::Participants,
            },
            fetch_timeout: NonZeroDuration::new_panic(timing.retry()),
            fetch_retry_delay: timing.block / 20,
            forward: ForwardPolicy::Disabled,
        };

        let (outbox, reviews) = (self.reviews.outbox.clone(), self.reviews.clone());
        let votes = Tap::new(move |vote| outbox.encoded_vote(vote));
        // Peers take a certificate as a sign of life, and would wait for our turn in vain.
        let certificates = Tap::new(move |certificate| {
            let next = Round::new(epoch, reviews.progress.round().view().next());
            if reviews.guard.allowance(next, roster.voters()).admits_nullify() {
                reviews.outbox.certificate(epoch, certificate);
            }
        });
        Engine::new(self.context.child("engine").with_attribute("epoch", epoch), config).start(
            (votes, self.sorters.votes.open(epoch)),
            (certificates, self.sorters.certificates.open(epoch)),
            (self.requests.in_epoch(epoch), self.sorters.requests.open(epoch)),
        )
    }
}
