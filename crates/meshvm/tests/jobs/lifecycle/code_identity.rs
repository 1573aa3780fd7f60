//! Which edits and compilers make a job's program other code.

use meshvm_client::{DefinitionArguments, Inputs, RunOptions};
use meshvm_protocol::{JobDefinition, JobSource};

use super::connect_client;
use crate::repeats::run_command;
use crate::start_cluster;

#[test]
fn edited_default_argument_is_other_code() {
    let cluster = start_cluster(&[]);
    let templates = [
        "def fee(x, rate=N):\n return x * rate\ndef main(x):\n return fee(x)",
        "RATE = N\ndef main(x, *, rates=(1, RATE)):\n return x * rates[1]",
        "def scale(x):\n return x * N\ndef main(x, key=scale):\n return key(x)",
        "def main(x):\n return (lambda rate=N: x * rate)()",
        "class Tariff:\n def fee(self, x, rate=N):\n  return x * rate\ndef main(x):\n return Tariff().fee(x)",
    ];
    for (index, template) in templates.iter().enumerate() {
        let command = format!("run fee.py --input null --job-id {index}");
        cluster.sandbox.write_file("fee.py", template.replace('N', "5"));
        assert_eq!(run_command(&cluster, &command).code, Some(1));
        assert_eq!(run_command(&cluster, &format!("job retry {index}")).code, Some(1));
        cluster.sandbox.write_file("fee.py", template.replace('N', "7"));
        for command in [
            format!("{command} --id 1"),
            format!("call {index} fee.py --id 2 --input 100"),
            format!("job retry {index} fee.py --retry-number 1"),
        ] {
            run_command(&cluster, &command).assert_error("already exists");
        }
    }
}

#[test]
fn source_that_another_compiler_has_compiled_is_the_same_code() {
    let cluster = start_cluster(&[]);
    let (runtime, client) = connect_client(&cluster);
    let source = "def main(x):\n return x * 2\n";
    runtime.block_on(async {
        let source = JobSource { source: source.to_owned(), ..Default::default() };
        let (definition, source) = DefinitionArguments::default().compile_job(source, None).await.unwrap();
        let module = meshvm_compiler::compile("def main(x):\n return x + x\n").unwrap().into();
        let options = RunOptions { job_id: Some("a".to_owned()), source: Some(source), ..Default::default() };
        let inputs = Inputs::from_single("0".to_owned(), "1").unwrap();
        let run = client.start_run(JobDefinition { module, ..definition }, inputs, options).await.unwrap();
        run.finish().await.unwrap();
    });
    cluster.sandbox.write_file("double.py", format!("# A comment.\n{source}"));
    assert_eq!(run_command(&cluster, "call a double.py --id 1 --input 4").assert_success().parse_json()["value"], 8);
    cluster.sandbox.write_file("double.py", source.replace('2', "3"));
    run_command(&cluster, "call a double.py --id 2 --input 4").assert_error("already exists");
}
