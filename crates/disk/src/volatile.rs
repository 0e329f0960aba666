//! Marks in memory, which outlive a process, and which no image of a disk has.
//!
//! Each is an empty file in a private folder on a tmpfs. The folder's name ends in random letters, so no other user
//! can take it first, and a link in it names its *home*. Once that home is gone, the next opening deletes the folder.
//! Any mark may vanish at any time, as at a reboot, so its absence must be the safe case.

use std::{
    fs::{self, File, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{MetadataExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
};

use parking_lot::Mutex;

const FOLDER: &str = "kestrel-marks-";
const HOME: &str = "home";

/// The marks of one home on one subject. A mark's *kind* is the start of its name.
#[derive(Debug)]
pub struct Volatile {
    places: Vec<PathBuf>,
    /// Of the names of all folders on this subject.
    prefix: String,
    home: PathBuf,
    folders: Mutex<Folders>,
}

#[derive(Debug)]
struct Folders {
    earlier: Vec<PathBuf>,
    /// Each process makes its own, so that marks move to the best place that it can reach.
    own: Option<PathBuf>,
}

impl Volatile {
    /// Finds the marks in all `places`. New ones go to the first that takes them. A place that is not in
    /// memory is left out.
    pub fn open(mut places: Vec<PathBuf>, subject: &str, home: &Path) -> Self {
        places.retain(|it| is_in_memory(it));
        let home = fs::canonicalize(home).unwrap_or_else(|_| home.into());
        let (prefix, mut earlier) = (format!("{FOLDER}{subject}-"), Vec::new());
        for (folder, its_home) in folders_in(&places, FOLDER) {
            if matches!(its_home.try_exists(), Ok(false)) {
                let _ = fs::remove_dir_all(folder);
            } else if its_home == home && is_named(&folder, &prefix) {
                earlier.push(folder);
            }
        }
        Self { places, prefix, home, folders: Folders { earlier, own: None }.into() }
    }

    /// The marks of this `kind`, each with the rest of its name.
    pub fn find(&self, kind: &str) -> Vec<(PathBuf, String)> {
        let Folders { earlier, own } = &*self.folders.lock();
        earlier.iter().chain(own).flat_map(|folder| marks_in(folder, kind)).collect()
    }

    /// Makes this the only mark of its `kind`. If that fails, none is left.
    pub fn set(&self, kind: &str, rest: &str) -> io::Result<()> {
        let (folders, name) = (&mut *self.folders.lock(), format!("{kind}{rest}"));
        let put = |folder: &Path| {
            is_private(folder).then_some(()).ok_or(ErrorKind::NotFound)?;
            match marks_in(folder, kind).pop() {
                Some((old, _)) => fs::rename(old, folder.join(&name)),
                None => File::create_new(folder.join(&name)).map(drop),
            }
        };
        let mut outcome = folders.own.as_deref().map_or_else(|| Err(no_place()), put);
        if outcome.is_err() {
            folders.earlier.extend(folders.own.take());
            for place in &self.places {
                outcome = self.new_folder(place, put).map(|it| folders.own = Some(it));
                if outcome.is_ok() {
                    break;
                }
            }
        }
        folders.earlier.retain(|folder| remove(folder, kind));
        outcome
    }

    /// Removes the marks of this `kind`.
    pub fn clear(&self, kind: &str) {
        let folders = &mut *self.folders.lock();
        folders.earlier.extend(folders.own.take());
        folders.earlier.retain(|folder| remove(folder, kind));
    }

    /// The same for all other homes with this subject.
    pub fn clear_other_homes(&self, kind: &str) {
        let others = folders_in(&self.places, &self.prefix).filter(|(_, it)| *it != self.home);
        others.for_each(|(folder, _)| _ = remove(&folder, kind));
    }

    fn new_folder(
        &self,
        place: &Path,
        fill: impl Fn(&Path) -> io::Result<()>,
    ) -> io::Result<PathBuf> {
        let mut builder = tempfile::Builder::new();
        builder.prefix(&self.prefix).permissions(Permissions::from_mode(0o700));
        let folder = builder.tempdir_in(place)?;
        symlink(&self.home, folder.path().join(HOME))?;
        fill(folder.path()).map(|()| folder.keep())
    }
}

fn no_place() -> io::Error {
    io::Error::new(ErrorKind::NotFound, "no tmpfs is at hand")
}

#[cfg(target_os = "linux")]
fn is_in_memory(place: &Path) -> bool {
    const TMPFS: rustix::fs::FsWord = 0x0102_1994;
    rustix::fs::statfs(place).is_ok_and(|it| it.f_type == TMPFS)
}

#[cfg(not(target_os = "linux"))]
fn is_in_memory(_: &Path) -> bool {
    false
}

/// Asked at each use, since another user can take the name of a folder that has vanished. Kubernetes may open it
/// to the pod's group.
fn is_private(folder: &Path) -> bool {
    let user = rustix::process::geteuid().as_raw();
    folder.symlink_metadata().is_ok_and(|it| it.is_dir() && it.uid() == user && it.mode() & 2 == 0)
}

fn is_named(path: &Path, start: &str) -> bool {
    path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(start.as_bytes()))
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path())
}

/// This user's, each with its home.
fn folders_in(places: &[PathBuf], prefix: &str) -> impl Iterator<Item = (PathBuf, PathBuf)> {
    let all = places.iter().flat_map(|it| entries(it));
    let own = all.filter(move |it| is_named(it, prefix) && is_private(it));
    own.filter_map(|folder| fs::read_link(folder.join(HOME)).ok().map(|home| (folder, home)))
}

fn marks_in(folder: &Path, kind: &str) -> Vec<(PathBuf, String)> {
    let rest = |file: &Path| Some(file.file_name()?.to_str()?.strip_prefix(kind)?.to_owned());
    let files = is_private(folder).then(|| entries(folder)).into_iter().flatten();
    files.filter_map(|file| rest(&file).map(|rest| (file, rest))).collect()
}

/// Returns whether the folder has other marks, and so stays.
fn remove(folder: &Path, kind: &str) -> bool {
    marks_in(folder, kind).into_iter().for_each(|(file, _)| drop(fs::remove_file(file)));
    let stays = marks_in(folder, "").iter().any(|(_, name)| name != HOME);
    if !stays && is_private(folder) {
        let _ = fs::remove_dir_all(folder);
    }
    stays
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use tempfile::TempDir;

    use super::*;

    struct Machine {
        memory: TempDir,
        homes: TempDir,
    }

    impl Machine {
        fn new() -> Self {
            let machine = Self {
                memory: TempDir::new_in("/dev/shm").unwrap(),
                homes: TempDir::new().unwrap(),
            };
            fs::create_dir(machine.place("shm")).unwrap();
            machine
        }

        fn place(&self, name: &str) -> PathBuf {
            self.memory.path().join(name)
        }

        fn open(&self, subject: &str, home: &str) -> Volatile {
            let home = self.homes.path().join(home);
            fs::create_dir_all(&home).unwrap();
            Volatile::open(vec![self.place("run"), self.place("shm")], subject, &home)
        }

        fn folders(&self, place: &str) -> Vec<PathBuf> {
            entries(&self.place(place)).collect()
        }
    }

    fn found(marks: &Volatile, kind: &str) -> Vec<String> {
        marks.find(kind).into_iter().map(|it| it.1).collect()
    }

    #[test]
    fn a_mark_outlives_its_process_and_moves_to_the_best_place() {
        let machine = Machine::new();
        machine.open("key", "a").set("n-", "1").unwrap();
        fs::create_dir(machine.place("run")).unwrap();
        let marks = machine.open("key", "a");
        assert_eq!(found(&marks, "n-"), ["1"]);
        ["2", "3"].into_iter().for_each(|it| marks.set("n-", it).unwrap());
        assert_eq!(found(&machine.open("key", "a"), "n-"), ["3"]);
        assert_eq!(["run", "shm"].map(|it| machine.folders(it).len()), [1, 0]);
        assert!(machine.open("key", "b").find("n-").is_empty());
        assert!(machine.open("other", "a").find("n-").is_empty());
    }

    #[test]
    fn a_folder_that_others_may_write_to_is_neither_believed_nor_used() {
        type Spoil = fn(&Path, &Path) -> io::Result<()>;
        let open_up: Spoil = |folder, _| fs::set_permissions(folder, Permissions::from_mode(0o777));
        let link: Spoil = |folder, to| fs::rename(folder, to).and_then(|()| symlink(to, folder));
        for spoil in [open_up, link] {
            let machine = Machine::new();
            let marks = machine.open("key", "a");
            marks.set("n-", "1").unwrap();
            let folder = machine.folders("shm").remove(0);
            spoil(&folder, &machine.place("elsewhere")).unwrap();
            assert!(marks.find("n-").is_empty() && machine.open("key", "a").find("n-").is_empty());
            marks.set("n-", "2").unwrap();
            assert!(folder.join("n-1").exists());
            assert_eq!(found(&machine.open("key", "a"), "n-"), ["2"]);
        }
    }

    #[test]
    fn a_mark_that_cannot_be_raised_is_gone_and_one_that_has_vanished_comes_back() {
        let machine = Machine::new();
        let marks = machine.open("key", "a");
        marks.set("n-", "1").unwrap();
        assert!(marks.set("n-", &"9".repeat(300)).is_err());
        assert!(machine.folders("shm").is_empty());
        marks.set("n-", "2").unwrap();
        fs::remove_dir_all(&machine.folders("shm")[0]).unwrap();
        marks.set("n-", "3").unwrap();
        assert_eq!(found(&machine.open("key", "a"), "n-"), ["3"]);
    }

    #[test]
    fn a_place_that_is_not_in_memory_takes_no_mark() {
        let marks = Volatile::open(vec!["/proc".into(), "/missing".into()], "key", Path::new("/"));
        assert_eq!(marks.set("n-", "1").unwrap_err().to_string(), no_place().to_string());
    }

    #[test]
    fn marks_go_with_their_home_and_other_homes_lose_only_one_kind() {
        let machine = Machine::new();
        let [a, b] = ["a", "b"].map(|home| machine.open("key", home));
        for (marks, kind) in [(&a, "n-"), (&b, "n-"), (&b, "m-")] {
            marks.set(kind, "1").unwrap();
        }
        a.clear_other_homes("n-");
        assert_eq!([a.find("n-"), b.find("n-"), b.find("m-")].map(|it| it.len()), [1, 0, 1]);
        fs::remove_dir(machine.homes.path().join("b")).unwrap();
        machine.open("key", "a").clear("n-");
        assert!(machine.folders("shm").is_empty());
    }
}
