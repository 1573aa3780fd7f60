//! Random programs with packages and top levels: `map_parallel` gives the result of a loop, or `UnsupportedError`.

use meshvm_vm::Outcome;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::children::run_tree;
use crate::support::{Runner, format_result, get_seed_count, parse_json};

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

#[derive(Default)]
struct Generator {
    /// Whether the program may end with `UnsupportedError` although the loop does not.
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

    fn draw_main(&mut self, rng: &mut StdRng) -> String {
        let mut source = format!(
            "{}def load():\n    import {}\ndef main(request):\n",
            self.draw_top_level(rng, &MODULES),
            MODULES.choose(rng).unwrap().0
        );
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
        let function = match MODULES.get(rng.random_range(0..=MODULES.len())) {
            Some((name, _)) => {
                source += &format!("    from {name} import visit as function\n");
                "function"
            }
            None => "visit",
        };
        let items = ["1, 2", "1, 0, 2", "'nested', 1", "'tariff', 2", "0, 'nested'", "1, 'unsupported'", "'tables', 1"];
        let items = items.choose(rng).unwrap();
        // A file that only the children import runs in each of them.
        source += if items.contains("tables") { "    import tables\n" } else { "" };
        format!("{source}    return registry.apply({function}, [{items}])\n")
    }
}

fn run_program(source: &str, modules: &[(&str, String)], implementation: &str) -> (Outcome, Runner) {
    let registry = format!("EVENTS = []\nFACTOR = 1\nSETTINGS = {{}}\n{implementation}");
    let files = modules.iter().map(|(path, text)| (*path, text.as_str())).chain([("registry.py", registry.as_str())]);
    let mut runner = Runner::with_modules(source, &Vec::from_iter(files.chain(CONFIGURED_MODULES)));
    runner.partitions.insert("settings".to_owned(), [("rate".to_owned(), parse_json(r#"{"count": 5}"#).into())].into());
    let outcome = run_tree(&mut runner);
    runner.partitions.retain(|_, records| !records.is_empty());
    (outcome, runner)
}

#[test]
fn children_give_the_result_of_a_loop_or_an_explicit_error() {
    let (seed_count, mut completed_count) = (get_seed_count(300), 0);
    for seed in 0..seed_count {
        let (rng, mut generator) = (&mut StdRng::seed_from_u64(seed), Generator::default());
        let draw_module = |index: usize| (MODULES[index].1, generator.draw_top_level(rng, &MODULES[index + 1..]));
        let modules: Vec<_> = (0..MODULES.len()).map(draw_module).collect();
        let source = generator.draw_main(rng);
        let [(expected, loop_runner), (actual, runner)] =
            [LOOP, PARALLEL].map(|text| run_program(&source, &modules, text));
        let context = format!("seed {seed}: {}\n{source}\n{modules:#?}", format_result(&actual));
        if let Some(error) = &actual.error {
            assert!(
                error.type_name == "UnsupportedError" && (generator.may_be_refused || expected.error.is_some()),
                "{context}"
            );
            assert_eq!(runner.partitions["settings"], loop_runner.partitions["settings"], "{context}");
        } else {
            assert_eq!(format_result(&actual), format_result(&expected), "{context}");
            assert_eq!((actual.output, runner.partitions), (expected.output, loop_runner.partitions), "{context}");
            assert!(actual.usage.gas_used < expected.usage.gas_used + 1_000_000, "{context}");
            completed_count += 1;
        }
    }
    assert!(2 * completed_count > seed_count, "only {completed_count} of {seed_count} programs have completed");
}
