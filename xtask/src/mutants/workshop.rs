//! A copy of the tree under `target/mutants`, in which one bug at a time is compiled and tried.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use walkdir::WalkDir;

use super::list::Mutant;
use crate::{checker, tools::target_folder};

const PROGRAMS: [&str; 2] = ["kestrel", "kestrel-lab"];
/// A bug can make a test wait for ever. That is an error: nobody would learn what is wrong.
const TEST_PATIENCE: &str = "5m";

pub struct Workshop {
    folder: PathBuf,
    /// Every file of the tree, without any bug.
    files: Vec<(PathBuf, Vec<u8>)>,
}

impl Workshop {
    pub fn new() -> Result<Self> {
        let list = ["ls-files", "-z", "--cached", "--others", "--exclude-standard"];
        let listed = String::from_utf8(Command::new("git").args(list).output()?.stdout)?;
        let files = listed.split('\0').filter_map(|path| Some((path.into(), fs::read(path).ok()?)));
        let workshop = Self { folder: target_folder()?.join("mutants"), files: files.collect() };
        ensure!(!workshop.files.is_empty(), "git lists no files here");
        fs::create_dir_all(workshop.logs())?;
        let tree = workshop.folder.join("tree");
        for left in WalkDir::new(&tree).into_iter().flatten().filter(|it| it.file_type().is_file())
        {
            if !left.path().strip_prefix(&tree)?.exists() {
                fs::remove_file(left.path())?;
            }
        }
        // Installs what the checker lacks, before several threads need it.
        checker::python_command()?;
        Ok(workshop)
    }

    pub fn logs(&self) -> PathBuf {
        self.folder.join("logs")
    }

    /// Whether that test ran and failed.
    pub fn test_fails(
        &self,
        mutant: &Mutant,
        package: &str,
        target: &str,
        test: &str,
    ) -> Result<bool> {
        let target = match target {
            "lib" | "bins" => format!("--{target}"),
            name => format!("--test={name}"),
        };
        let tests = ["test", "--locked", "--all-features", "--package", package, &target];
        self.compile(mutant, &[&tests[..], &["--no-run"]].concat())?;
        let mut cargo = Command::new("timeout");
        cargo.args([TEST_PATIENCE, "cargo"]).args(tests).args(["--", "--exact", test]);
        self.run_in_tree(mutant, &mut cargo)?;
        let log = fs::read_to_string(self.log(mutant))?;
        ensure!(log.contains("running 1 test"), "there is no test `{test}`");
        ensure!(log.contains("test result: "), "the test `{test}` did not end by itself");
        Ok(log.contains("test result: FAILED"))
    }

    /// Sets the programs aside, so that the next bug can be compiled while they run.
    pub fn build(&self, mutant: &Mutant) -> Result<()> {
        self.compile(mutant, &["build", "--locked", "--workspace", "--all-features"])?;
        let aside = self.logs().join(&mutant.name);
        let _ = fs::remove_dir_all(&aside);
        fs::create_dir(&aside)?;
        for program in PROGRAMS {
            fs::copy(self.folder.join("target/debug").join(program), aside.join(program))?;
        }
        Ok(())
    }

    /// Whether the checker finds the bug's promise broken, in the programs that were set aside.
    pub fn scenario_fails(&self, mutant: &Mutant, scenario: &str) -> Result<bool> {
        let aside = self.logs().join(&mutant.name);
        let mut faults = checker::python_command()?;
        faults.args(checker::SHORT_FAULTS).arg(scenario).arg("--out").arg(&aside);
        self.log_to(mutant, faults.arg("--lab").arg(aside.join("kestrel-lab")))?;
        PROGRAMS.iter().try_for_each(|program| fs::remove_file(aside.join(program)))?;
        let verdict = fs::read(aside.join(scenario).join("verdict.json"));
        let verdict = verdict.with_context(|| format!("`{scenario}` left no verdict"))?;
        let verdict: serde_json::Value = serde_json::from_slice(&verdict)?;
        Ok(verdict["broken"].get(&mutant.promise).is_some())
    }

    /// Makes the copy hold this bug and no other. Files that stay the same keep their times, so
    /// that cargo compiles only what it must.
    fn compile(&self, mutant: &Mutant, arguments: &[&str]) -> Result<()> {
        let changed = mutant.changed_files()?;
        for (path, bytes) in &self.files {
            let bytes = changed.get(&**path).map_or(&bytes[..], String::as_bytes);
            let copy = self.folder.join("tree").join(path);
            if !fs::read(&copy).is_ok_and(|held| held == bytes) {
                fs::create_dir_all(copy.parent().unwrap_or(Path::new(".")))?;
                fs::write(copy, bytes)?;
            }
        }
        let is_built = self.run_in_tree(mutant, Command::new("cargo").args(arguments))?;
        ensure!(is_built, "it does not compile");
        Ok(())
    }

    fn run_in_tree(&self, mutant: &Mutant, command: &mut Command) -> Result<bool> {
        command.current_dir(self.folder.join("tree"));
        self.log_to(mutant, command.env("CARGO_TARGET_DIR", self.folder.join("target")))
    }

    /// Runs a command, whose output replaces the bug's log. Returns whether it succeeded.
    fn log_to(&self, mutant: &Mutant, command: &mut Command) -> Result<bool> {
        let log = File::create(self.log(mutant))?;
        Ok(command.stdout(log.try_clone()?).stderr(log).status()?.success())
    }

    fn log(&self, mutant: &Mutant) -> PathBuf {
        self.logs().join(format!("{}.log", mutant.name))
    }
}
