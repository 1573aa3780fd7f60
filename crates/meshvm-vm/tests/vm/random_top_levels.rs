//! Random programs with packages and top levels: each child gives the result of a new program that imports the child's
//! function and calls it, whatever the parent's functions have imported. Otherwise the program ends with `UnsupportedError`.

use std::collections::BTreeMap;

use meshvm_vm::Outcome;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::children::run_tree;
use crate::support::{Partition, Runner, format_result, get_seed_count, parse_json};

const HEADER: &str = "import registry\nfrom meshvm import add, get, hop, map_parallel, scan\n";
/// Each imports only later ones, and its packages.
const MODULES: [(&str, &str); 5] = [
    ("plugins", "plugins.py"),
    ("shop", "shop/__init__.py"),
    ("shop.tax", "shop/tax/__init__.py"),
    ("shop.tax.rates", "shop/tax/rates.py"),
    ("tables", "tables.py"),
];
/// Their top levels depend on a setting that the importing function makes first. Only `main` uses `report`, whose top level
/// needs more gas than all the others.
const CONFIGURED_MODULES: [(&str, &str); 2] = [
    ("tariff.py", "import registry\nPERCENT = registry.SETTINGS.get('percent', 0)"),
    ("report.py", "import registry\nTITLE = registry.SETTINGS['title']\nfor _ in range(600_000): pass"),
];
const FUNCTIONS: &str = "
def describe(item):
    print('item', item)
    return [NAME, item, VALUE, registry.EVENTS[:], registry.FACTOR]
def load_tariff():
    registry.SETTINGS['percent'] = 20
    import tariff
    return tariff.PERCENT
def describe_tables():
    import tables
    return tables.describe(0)
def visit(item):
    if item == 'unsupported':
        'a'.encode('utf-16-le')
    if item == 'nested':
        return registry.apply(describe, [1, 2])
    if item == 'tariff':
        return load_tariff()
    if item == 'tables':
        return describe_tables()
    hop('visits')
    add(str(item), 'count', 1)
    return describe(1 // item)
";
const PARALLEL: &str = "
from meshvm import map_parallel
def apply(function, items):
    results = map_parallel(function, items, return_exceptions=True)
    return [result.type if isinstance(result, Exception) else result for result in results]
";
const LOOP: &str = "
def apply(function, items):
    results = []
    for item in items:
        try:
            results.append(function(item))
        except Exception as error:
            results.append(type(error).__name__)
    return results
";
const NO_CALL: &str = "def apply(function, items): pass";
/// Precedes all other statements of `main`, so that the compiler moves no import into the snapshot.
const MAIN_HEADER: &str = "def main(request):\n    print('main', VALUE)\n";

type Partitions = BTreeMap<String, Partition>;

struct Program {
    source: String,
    /// For each item, the program that stands for its child.
    child_sources: Vec<String>,
}

#[derive(Default)]
struct Generator {
    /// Whether the program may end with `UnsupportedError` although no new program does.
    may_be_refused: bool,
}

impl Generator {
    fn draw_top_level(&mut self, rng: &mut StdRng, later_modules: &[(&str, &str)]) -> String {
        let mut draw_statement = |rng: &mut StdRng| match rng.random_range(0..30) {
            0..8 => "registry.EVENTS.append(NAME)".to_owned(),
            8..12 => format!("registry.FACTOR = 10 * registry.FACTOR + {}", rng.random_range(0..10)),
            12..14 => "VALUE = [registry.FACTOR, len(registry.EVENTS)]".to_owned(),
            14 => "print('top level', NAME)".to_owned(),
            15 => "hop('settings'); VALUE = get('rate')".to_owned(),
            16 => "hop('settings'); VALUE = scan()".to_owned(),
            17 => {
                self.may_be_refused = true;
                "hop('settings'); add('rate', 'count', 1); VALUE = get('rate')".to_owned()
            }
            18 => "TABLE = [2 * number for number in range(2000)]".to_owned(),
            _ => later_modules.choose(rng).map_or("pass".to_owned(), |(name, _)| format!("import {name}")),
        };
        let statements: Vec<_> = (0..rng.random_range(0..4)).map(|_| draw_statement(rng)).collect();
        format!("{HEADER}NAME = {}\nVALUE = 0\n{}\n{FUNCTIONS}", later_modules.len(), statements.join("\n"))
    }

    fn draw_main(&mut self, rng: &mut StdRng) -> Program {
        let top_level = self.draw_top_level(rng, &MODULES);
        let header = format!("{top_level}def load():\n    import {}\n{MAIN_HEADER}", MODULES.choose(rng).unwrap().0);
        let mut source = header.clone();
        for _ in 0..rng.random_range(0..5) {
            source += &match rng.random_range(0..24) {
                0..4 => "    hop('orders')\n".to_owned(),
                4..8 => "    load()\n".to_owned(),
                8 => {
                    self.may_be_refused = true;
                    "    hop('settings'); add('rate', 'count', 1)\n".to_owned()
                }
                9..12 => "    visit('tariff')\n".to_owned(),
                12..15 => "    registry.SETTINGS['title'] = 'north'; import report\n".to_owned(),
                _ => format!("    import {}\n", MODULES.choose(rng).unwrap().0),
            };
        }
        let import = match MODULES.get(rng.random_range(0..=MODULES.len())) {
            Some((name, _)) => format!("from {name} import visit as function"),
            None => "function = visit".to_owned(),
        };
        let items = ["1, 2", "1, 0, 2", "'nested', 1", "'tariff', 2", "0, 'nested'", "1, 'unsupported'", "'tables', 1"];
        let items = items.choose(rng).unwrap();
        let format_call =
            |items: &str| format!("    {import}\n    print('call')\n    return registry.apply(function, [{items}])\n");
        let child_sources = items.split(", ").map(|item| header.clone() + &format_call(item)).collect();
        Program { source: source + &format_call(items), child_sources }
    }
}

fn run_program(source: &str, modules: &[(&str, String)], implementation: &str, partitions: &mut Partitions) -> Outcome {
    let registry = format!("EVENTS = []\nFACTOR = 1\nSETTINGS = {{}}\n{implementation}");
    let files = modules.iter().map(|(path, text)| (*path, text.as_str())).chain([("registry.py", registry.as_str())]);
    let mut runner = Runner::with_modules(source, &Vec::from_iter(files.chain(CONFIGURED_MODULES)));
    runner.partitions = std::mem::take(partitions);
    let outcome = run_tree(&mut runner);
    partitions.extend(runner.partitions.into_iter().filter(|(_, records)| !records.is_empty()));
    outcome
}

fn find_main_line(outcome: &Outcome) -> Option<&str> {
    outcome.output.lines().find(|line| line.starts_with("main "))
}

#[test]
fn child_gives_the_result_of_a_new_program_or_an_explicit_error() {
    let (seed_count, mut completed_count) = (get_seed_count(300), 0);
    for seed in 0..seed_count {
        let (rng, mut generator) = (&mut StdRng::seed_from_u64(seed), Generator::default());
        let draw_module = |index: usize| (MODULES[index].1, generator.draw_top_level(rng, &MODULES[index + 1..]));
        let modules: Vec<_> = (0..MODULES.len()).map(draw_module).collect();
        let Program { source, child_sources } = generator.draw_main(rng);
        let settings = [("rate".to_owned(), parse_json(r#"{"count": 5}"#).into())].into();
        let mut partitions = Partitions::from([("settings".to_owned(), settings)]);
        let mut expected_partitions = partitions.clone();
        let actual = run_program(&source, &modules, PARALLEL, &mut partitions);
        let parent = run_program(&source, &modules, NO_CALL, &mut expected_partitions);
        let context = format!("seed {seed}: {}\n{source}\n{modules:#?}", format_result(&actual));
        assert_eq!(partitions["settings"], expected_partitions["settings"], "{context}");
        let run_child = |source: &String| run_program(source, &modules, LOOP, &mut expected_partitions);
        let children: Vec<_> = child_sources.iter().map(run_child).collect();
        if let Some(error) = &actual.error {
            let may_fail = generator.may_be_refused || children.iter().any(|child| child.error.is_some());
            assert!(error.type_name == "UnsupportedError" && may_fail, "{context}");
            continue;
        }
        let (mut expected_values, mut expected_output) = (Vec::new(), parent.output.clone());
        for child in &children {
            assert!(child.error.is_none() && find_main_line(child) == find_main_line(&parent), "{context}");
            let list = format_result(child);
            expected_values.push(list[1..list.len() - 1].to_owned());
            expected_output += child.output.split_once("call\n").unwrap().1;
        }
        assert_eq!(format_result(&actual), format!("[{}]", expected_values.join(",")), "{context}");
        assert_eq!((actual.output, partitions), (expected_output, expected_partitions), "{context}");
        assert!(actual.usage.gas_used < parent.usage.gas_used + 1_000_000, "{context}");
        completed_count += 1;
    }
    assert!(2 * completed_count > seed_count, "only {completed_count} of {seed_count} programs have completed");
}
