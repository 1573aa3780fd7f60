//! List, tuple, set and dict displays, and the argument collections of starred calls.

use meshvm_vm::bytecode::{Collection, Instruction, Operand, Register, Window};

use super::Generator;
use crate::fold::fold_tuple;
use crate::ir::{Constant, Expression, Item};

/// The most items that one `Build` takes from registers; further items are added one by one.
const BUILD_ITEM_COUNT_MAX: usize = 32;
/// The fewest constant items for which copying a tuple takes fewer instructions than filling a window.
const COPIED_ITEM_COUNT_MIN: usize = 4;

fn list_expressions(items: &[Item]) -> impl Iterator<Item = &Expression> + Clone {
    items
        .iter()
        .flat_map(|item| match item {
            Item::Single(value) | Item::Spread(value) => [Some(value), None],
            Item::Pair(key, value) => [Some(key), Some(value)],
        })
        .flatten()
}

impl Generator<'_> {
    /// Evaluates `items` and returns the instruction that puts their collection in `destination`.
    pub(super) fn emit_collection(
        &mut self,
        collection: Collection,
        items: &[Item],
        destination: Register,
    ) -> Instruction {
        let built_count =
            items.iter().take(BUILD_ITEM_COUNT_MAX).take_while(|item| !matches!(item, Item::Spread(_))).count();
        let constant_items = (items.len() >= COPIED_ITEM_COUNT_MIN).then(|| fold_tuple(items)).flatten();
        if built_count == items.len() && constant_items.is_none() {
            return Instruction::Build { collection, destination, items: self.emit_window(list_expressions(items)) };
        }

        let partial = self.allocate_register();
        let mutable_collection = if collection == Collection::Tuple { Collection::List } else { collection };
        if let Some(tuple) = constant_items {
            self.emit_build(mutable_collection, &[], partial);
            self.emit_item(partial, &Item::Spread(tuple.at_line(self.line)));
        } else {
            self.emit_build(mutable_collection, &items[..built_count], partial);
            items[built_count..].iter().for_each(|item| self.emit_item(partial, item));
        }
        if collection == Collection::Tuple {
            let callee = self.intern_operand(&Constant::Builtin("tuple".into()));
            Instruction::Call { destination, callee, arguments: Window { first: partial, count: 1 }, keywords: None }
        } else {
            Instruction::Move { destination, source: Operand::Register(partial) }
        }
    }

    fn emit_build(&mut self, collection: Collection, items: &[Item], destination: Register) {
        self.generate_scoped(self.line, |generator| {
            let instruction = generator.emit_collection(collection, items, destination);
            generator.emit(instruction);
        });
    }

    /// Adds `item` to the list, set or dict in `collection`.
    pub(super) fn emit_item(&mut self, collection: Register, item: &Item) {
        self.generate_scoped(self.line, |generator| {
            let instruction = match item {
                Item::Single(value) => Instruction::Append { collection, item: generator.emit_operand(value) },
                Item::Pair(key, value) => {
                    let (key, source) = (generator.emit_operand(key), generator.emit_operand(value));
                    Instruction::SetItem { object: collection, key, source }
                }
                Item::Spread(value) => {
                    Instruction::Extend { collection, source: generator.emit_operand(value), reject_duplicates: false }
                }
            };
            generator.emit(instruction);
        });
    }

    pub(super) fn emit_starred_call(
        &mut self,
        callee: &Expression,
        positional_items: &[Item],
        keyword_items: &[Item],
        destination: Register,
    ) -> Instruction {
        let callee = self.emit_operand(callee);
        let positional = self.allocate_register();
        // CPython iterates over a sole `*arguments` only after it has evaluated the keywords.
        let deferred_source = match positional_items {
            [Item::Spread(value)] => Some(self.emit_operand(value)),
            _ => None,
        };
        self.emit_build(Collection::List, if deferred_source.is_some() { &[] } else { positional_items }, positional);
        let keywords = (!keyword_items.is_empty()).then(|| self.emit_keywords(keyword_items));
        if let Some(source) = deferred_source {
            self.emit(Instruction::Extend { collection: positional, source, reject_duplicates: false });
        }
        Instruction::CallStarred { destination, callee, positional, keywords }
    }

    /// Merges named keywords and `**mappings` into a new dict, where a repeated name raises `TypeError`.
    fn emit_keywords(&mut self, items: &[Item]) -> Register {
        let (collection, group_register) = (self.allocate_register(), self.allocate_register());
        self.emit_build(Collection::Dict, &[], collection);
        for group in items.chunk_by(|left, right| matches!((left, right), (Item::Pair(..), Item::Pair(..)))) {
            match group {
                [Item::Spread(mapping)] => self.emit_expression(mapping, group_register),
                pairs => self.emit_build(Collection::Dict, pairs, group_register),
            }
            self.emit(Instruction::Extend {
                collection,
                source: Operand::Register(group_register),
                reject_duplicates: true,
            });
        }
        collection
    }
}
