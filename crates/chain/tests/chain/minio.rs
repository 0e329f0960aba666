//! A real S3 server on loopback: MinIO, from the `PATH` or else installed from conda-forge.

use std::{
    fs::{self, File},
    net::TcpListener,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use kestrel_chain::{Credentials, Place};
use object_store::{
    ClientOptions, ObjectStore, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder},
};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::world::eventually;

const KEY: Credentials = Credentials { id: "tester", secret: "not-a-secret", region: "us-east-1" };

pub struct Minio {
    child: Option<Child>,
    dir: TempDir,
    port: u16,
}

fn program() -> PathBuf {
    if Command::new("minio").arg("--version").output().is_ok() {
        return "minio".into();
    }
    let dir = Path::new(env!("CARGO_TARGET_TMPDIR")).join("minio");
    let lock = File::create(dir.with_extension("lock")).unwrap();
    lock.lock().unwrap();
    if !dir.join("bin/minio").exists() {
        let mut install = Command::new("micromamba");
        install.args(["create", "-qy", "-c", "conda-forge", "minio-server", "-p"]).arg(&dir);
        assert!(install.status().is_ok_and(|it| it.success()), "install minio or micromamba");
    }
    dir.join("bin/minio")
}

impl Minio {
    pub async fn new() -> Self {
        let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let mut minio = Self { child: None, dir: TempDir::new().unwrap(), port };
        fs::create_dir_all(minio.dir.path().join("data/blocks")).unwrap();
        minio.start().await;
        minio
    }

    pub async fn start(&mut self) {
        let mut command = Command::new(program());
        command.args(["server", "data", "--address", &format!("127.0.0.1:{}", self.port)]);
        command
            .current_dir(self.dir.path())
            .env("HOME", self.dir.path())
            .stdout(Stdio::null())
            .stderr(Stdio::null());
        command.envs([("MINIO_ROOT_USER", KEY.id), ("MINIO_ROOT_PASSWORD", KEY.secret)]);
        // It would otherwise look for a newer release, and open a second port.
        command.envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")]);
        self.child = Some(command.spawn().unwrap());
        let client = self.client();
        eventually(async || client.list_with_delimiter(None).await.is_ok()).await;
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(self.child.as_ref().unwrap()), signal).unwrap();
    }

    pub fn kill(&mut self) {
        self.child.take().map(|mut it| (it.kill(), it.wait()));
    }

    pub fn place(&self, host: &str) -> Place {
        Place::bucket(&format!("http://{host}:{}/blocks", self.port), &KEY).unwrap()
    }

    /// For a look behind the nodes' backs.
    pub fn client(&self) -> AmazonS3 {
        let url = format!("http://127.0.0.1:{}", self.port);
        // Naming a proxy that is never used keeps that of the environment out.
        let options = ClientOptions::new().with_allow_http(true).with_proxy_url(&url);
        let builder = AmazonS3Builder::new().with_endpoint(url).with_bucket_name("blocks");
        let builder = builder.with_access_key_id(KEY.id).with_secret_access_key(KEY.secret);
        let builder = builder.with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        builder.with_client_options(options.with_proxy_excludes("127.0.0.1")).build().unwrap()
    }
}

impl Drop for Minio {
    fn drop(&mut self) {
        self.kill();
    }
}
