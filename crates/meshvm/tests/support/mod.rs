//! Runs the `meshvm` binary against temporary clusters.

#![allow(dead_code, reason = "each test binary uses a part of this module")]

use std::ffi::OsStr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::Duration;

use meshvm_admin::{
    ClusterHealth, ClusterOptions, Initializer, InitializerProgress, LocalCluster, TemporaryScope, wait_until,
};
use serde_json::Value;

/// Long enough for a loaded machine with two cores. No test measures speed with it.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(180);

pub(crate) fn get_executable() -> &'static Path {
    Path::new(env!("CARGO_BIN_EXE_meshvm"))
}

/// Returns a `meshvm` command that ignores any cluster that the environment names.
pub(crate) fn build_command(arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
    let mut command = Command::new(get_executable());
    command.args(arguments).env_remove("MESHVM_ADDRESS").env_remove("MESHVM_CREDENTIALS").env_remove("MESHVM_TOKEN");
    command
}

/// Asserts that only the owner has access to `path` and to everything in it.
pub(crate) fn assert_private(path: &Path) {
    assert!(path.exists(), "{} is missing", path.display());
    for entry in walkdir::WalkDir::new(path).into_iter().map(Result::unwrap) {
        // A running node renames the write stamp of its log.
        let mode = entry.path().metadata().map_or(0, |metadata| metadata.mode());
        assert_eq!(mode & 0o077, 0, "{} has mode {mode:o}", entry.path().display());
    }
}

/// The end of a command.
#[derive(Debug)]
pub(crate) struct Finished {
    pub(crate) code: Option<i32>,
    pub(crate) stdout: String,
    pub(crate) stderr: String,
}

impl From<Output> for Finished {
    fn from(Output { status, stdout, stderr }: Output) -> Self {
        let decode = |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).into_owned();
        Self { code: status.code(), stdout: decode(stdout), stderr: decode(stderr) }
    }
}

impl Finished {
    #[track_caller]
    pub(crate) fn assert_success(self) -> Self {
        assert_eq!(self.code, Some(0), "{}\n{:.2000}", self.stderr, self.stdout);
        self
    }

    /// Asserts exit status 2 and a message that contains `expected_text`.
    #[track_caller]
    pub(crate) fn assert_error(self, expected_text: &str) {
        assert!(self.code == Some(2) && self.stderr.contains(expected_text), "expected {expected_text:?}: {self:?}");
    }

    #[track_caller]
    pub(crate) fn parse_json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap()
    }

    pub(crate) fn parse_json_lines(&self) -> Vec<Value> {
        self.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

/// A temporary directory that is the working directory of commands, and that ends them when it is dropped.
pub(crate) struct Sandbox {
    pub(crate) scope: TemporaryScope,
}

impl Sandbox {
    pub(crate) fn new() -> Self {
        Self { scope: TemporaryScope::new().unwrap() }
    }

    pub(crate) fn get_path(&self, file_name: &str) -> PathBuf {
        self.scope.directory().join(file_name)
    }

    pub(crate) fn write_file(&self, file_name: &str, content: impl AsRef<[u8]>) {
        std::fs::write(self.get_path(file_name), content).unwrap();
    }

    /// Starts `command` without input and with its output piped.
    pub(crate) fn spawn_command(&self, command: &mut Command) -> Child {
        command.current_dir(self.scope.directory()).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        self.scope.spawn_process(command).unwrap()
    }

    /// Compiles the C `source` into `NAME.so`, for `LD_PRELOAD`.
    pub(crate) fn compile_library(&self, name: &str, source: &str) {
        self.write_file(&format!("{name}.c"), source);
        let arguments = ["-shared", "-fPIC", "-o", &format!("{name}.so"), &format!("{name}.c"), "-ldl"];
        wait_for_exit(self.spawn_command(Command::new("cc").args(arguments))).assert_success();
    }

    /// Runs `meshvm` with the space-separated `arguments`.
    pub(crate) fn run_meshvm(&self, arguments: &str) -> Finished {
        wait_for_exit(self.spawn_command(&mut build_command(arguments.split_whitespace())))
    }
}

pub(crate) fn wait_for_exit(child: Child) -> Finished {
    child.wait_with_output().unwrap().into()
}

/// A healthy cluster with its preferred leaders, whose logs are printed if the test fails.
pub(crate) struct TestCluster {
    pub(crate) cluster: LocalCluster,
    pub(crate) sandbox: Sandbox,
}

impl TestCluster {
    /// Unlike `cluster init`, this does not go on to activate the installed version.
    pub(crate) fn start_without_activation(options: ClusterOptions) -> Self {
        let (test, mut initializer) = (Self::start(options), Initializer::default());
        test.cluster.nodes().iter().for_each(|node| node.wipe().unwrap());
        test.cluster.nodes().iter().for_each(|node| assert!(test.cluster.start_node(node.id).unwrap()));
        wait_until("the shards are initialized", TIMEOUT, || {
            let progress = initializer.advance(test.cluster.monitor(), test.cluster.map())?;
            Ok(!matches!(progress, InitializerProgress::Waiting(_)))
        })
        .unwrap();
        test.cluster.wait_until_healthy(TIMEOUT).unwrap();
        test
    }

    pub(crate) fn start(options: ClusterOptions) -> Self {
        let sandbox = Sandbox::new();
        let cluster = LocalCluster::start_temporary(get_executable(), &sandbox.scope, options).unwrap();
        let test = Self { cluster, sandbox };
        // A node that starts late takes over its shards seconds later, which would be a fault that no test planned.
        test.wait_for_health("every shard has its preferred leader", ClusterHealth::has_preferred_leaders);
        test
    }

    /// Returns the first health that satisfies `condition`.
    #[track_caller]
    pub(crate) fn wait_for_health(
        &self,
        description: &str,
        condition: impl Fn(&ClusterHealth) -> bool,
    ) -> ClusterHealth {
        let mut health = None;
        let result = wait_until(description, TIMEOUT, || Ok(condition(health.insert(self.cluster.get_health()))));
        let health = health.unwrap();
        assert!(result.is_ok(), "{result:?}: {health}");
        health
    }

    /// Starts a client command in the sandbox.
    pub(crate) fn spawn_client(&self, arguments: &[&str]) -> Child {
        self.sandbox.spawn_command(self.cluster.build_client_command().args(arguments))
    }

    pub(crate) fn run_client(&self, arguments: &[&str]) -> Finished {
        wait_for_exit(self.spawn_client(arguments))
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.cluster.nodes().iter().for_each(|node| eprintln!("node {}:\n{}", node.id, node.read_log_tail()));
        }
    }
}

/// Sends `request_line`, such as `GET /metrics`, to the node at `node_index`, and returns the status and the body.
pub(crate) fn send_request(cluster: &TestCluster, node_index: usize, request_line: &str, body: &str) -> (u16, String) {
    let (method, path) = request_line.split_once(' ').unwrap();
    let uri = format!("http://{}{path}", cluster.cluster.nodes()[node_index].address);
    let agent = ureq::config::Config::builder().proxy(None).http_status_as_error(false).build().new_agent();
    let mut response = agent.run(ureq::http::Request::builder().method(method).uri(uri).body(body).unwrap()).unwrap();
    (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
}
