//! Where a home's [marks in memory](Volatile) are, and how an operator vouches for a disk that has none.
//!
//! A running node is asked by a file in `data/`, so only those who may write there can ask, and the command need
//! not see the node's memory. The node heeds no request from before its start, since an image could have one.

use std::{
    env,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use kestrel_chain::NEWCOMER_FILE;
use kestrel_consensus::{VoteMemory, has_voted};
use kestrel_disk::Volatile;
use kestrel_ledger::{ChainId, MeshKey};

use super::{DATA_DIR, Home, HomeError, chain_dir, consensus_dir, has_had_a_block};

/// The variable that names a folder on a tmpfs for the marks, in place of the usual two.
pub const RUNTIME_DIR: &str = "KESTREL_RUNTIME_DIR";
/// The first is the service's. The second needs no setup, but systemd's `RemoveIPC` may empty it.
const PLACES: [&str; 2] = ["/run/kestrel", "/dev/shm"];
const REQUEST: &str = "vouch";
/// What the node renames the request to.
const ANSWER: &str = "vouched";
const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(50);

/// The marks of one key on one chain in one home.
#[derive(Clone, Debug)]
pub(crate) struct Memory {
    pub marks: Arc<Volatile>,
    pub votes: Arc<VoteMemory>,
}

impl Memory {
    pub(super) fn open(home: &Path, chain_id: &ChainId, key: &MeshKey, trusts_disk: bool) -> Self {
        let chosen = env::var_os(RUNTIME_DIR).filter(|it| !it.is_empty());
        let places = chosen.map_or_else(|| PLACES.map(PathBuf::from).into(), |it| vec![it.into()]);
        let key = hex::encode(&key.0[..8]);
        let subject = format!("{}-{key}", hex::encode(&chain_id.0[..8]));
        let marks = Arc::new(Volatile::open(places, &subject, home));
        let votes = VoteMemory::open(marks.clone(), consensus_dir(home), &key, trusts_disk).into();
        Self { marks, votes }
    }
}

/// Whether the home shows no sign of having had a part in its chain. It may be in use.
pub fn is_new(home: &Path, chain_id: &ChainId) -> bool {
    !has_had_a_block(home, chain_id)
        && (chain_dir(home).join(NEWCOMER_FILE).exists()
            || matches!(has_voted(&consensus_dir(home)), Ok(false)))
}

/// States that the disk of `home` is no old image, whether its node runs or not. A disk that is known to lack
/// votes stays lost. It blocks.
pub fn vouch(home: &Path) -> Result<(), HomeError> {
    let [request, answer] = [REQUEST, ANSWER].map(|it| home.join(DATA_DIR).join(it));
    remove(&answer).map_err(HomeError::io(&answer))?;
    let began = Instant::now();
    let outcome = loop {
        if answer.exists() {
            break Ok(());
        }
        match Home::open(home) {
            Err(HomeError::InUse { .. }) if began.elapsed() < PATIENCE => {
                File::create(&request).map_err(HomeError::io(&request))?;
                thread::sleep(POLL);
            }
            Err(HomeError::InUse { path }) => break Err(HomeError::Unanswered { path }),
            stopped => break stopped.and_then(|it| it.vouch_while_stopped()),
        }
    };
    let _ = [request, answer].map(fs::remove_file);
    outcome
}

impl Home {
    fn vouch_while_stopped(&self) -> Result<(), HomeError> {
        let owner = self._lock.metadata().map_err(HomeError::io(&self.data))?.uid();
        let marked = match owner == rustix::process::geteuid().as_raw() {
            true => self.memory.votes.end_doubt(),
            false => Err(io::Error::other("the node's data belongs to another user")),
        };
        marked.map_err(|error| HomeError::NoMemory { error })
    }
}

/// The requests to the node that runs in a home.
pub(crate) struct Requests {
    data: PathBuf,
    /// Whether any from before the start is known to be gone.
    are_new: bool,
}

impl Requests {
    pub fn new(home: &Home) -> Self {
        Self { data: home.data.clone(), are_new: false }
    }

    /// Has `grant` called if there is one, and answers it. It blocks.
    pub fn take(&mut self, grant: impl FnOnce()) {
        let request = self.data.join(REQUEST);
        if !self.are_new {
            self.are_new = remove(&request).is_ok();
        } else if request.exists() {
            grant();
            let _ = fs::rename(request, self.data.join(ANSWER));
        }
    }
}

fn remove(file: &Path) -> io::Result<()> {
    fs::remove_file(file)
        .or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) })
}
