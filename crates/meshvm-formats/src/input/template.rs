//! Templates such as `parcel/{tracking}`, which build a partition, key or id from the columns of a row.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Template {
    /// Each column name, with the text before it.
    placeholders: Vec<(String, String)>,
    suffix: String,
}

impl FromStr for Template {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (mut template, mut rest) = (Self::default(), text);
        while let Some(index) = rest.find(['{', '}']) {
            template.suffix.push_str(&rest[..index]);
            let (brace, tail) = rest[index..].split_at(1);
            if let Some(tail) = tail.strip_prefix(brace) {
                template.suffix.push_str(brace);
                rest = tail;
            } else if let Some((column, tail)) = tail.split_once('}')
                && brace == "{"
                && !column.trim().is_empty()
                && !column.contains('{')
            {
                template.placeholders.push((std::mem::take(&mut template.suffix), column.to_owned()));
                rest = tail;
            } else {
                return Err(format!(
                    "the template {text:?} has a {brace:?} that encloses no column name; write {{COLUMN}}, or double a \
                     literal brace"
                ));
            }
        }
        template.suffix.push_str(rest);
        Ok(template)
    }
}

impl Template {
    pub(super) fn from_column(column: &str) -> Self {
        Self { placeholders: vec![(String::new(), column.to_owned())], suffix: String::new() }
    }

    pub(super) fn iter_columns(&self) -> impl Iterator<Item = &str> {
        self.placeholders.iter().map(|(_, column)| column.as_str())
    }

    /// Returns the index in `titles` of each placeholder's column, or the name of a column that is missing.
    pub(super) fn locate_columns(&self, titles: &[impl AsRef<str>]) -> Result<Vec<usize>, &str> {
        self.iter_columns().map(|column| find_column(titles, column).ok_or(column)).collect()
    }

    /// Whether a digit may directly follow the cell of the column `title`.
    pub(super) fn may_append_digit(&self, title: &str) -> bool {
        self.placeholders.iter().enumerate().any(|(index, (_, name))| {
            let next = self.placeholders.get(index + 1);
            let text = next.map_or(&self.suffix, |(prefix, _)| prefix);
            find_column(&[title], name).is_some()
                && text.chars().next().map_or(next.is_some(), |first| first.is_ascii_digit())
        })
    }

    /// Replaces each placeholder of the column `title` with the text that `append_cell` writes.
    pub(super) fn bind_column(
        &mut self,
        title: &str,
        append_cell: impl Fn(&mut String) -> Result<(), String>,
    ) -> Result<(), String> {
        while let Some(index) = self.placeholders.iter().position(|(_, name)| find_column(&[title], name).is_some()) {
            let (mut text, _) = self.placeholders.remove(index);
            append_cell(&mut text)?;
            self.placeholders.get_mut(index).map_or(&mut self.suffix, |(prefix, _)| prefix).insert_str(0, &text);
        }
        Ok(())
    }

    /// Replaces `output`. `append_cell` gets the index of each placeholder.
    pub(super) fn render(
        &self,
        output: &mut String,
        mut append_cell: impl FnMut(usize, &mut String) -> Result<(), String>,
    ) -> Result<(), String> {
        output.clear();
        for (index, (prefix, _)) in self.placeholders.iter().enumerate() {
            output.push_str(prefix);
            append_cell(index, output)?;
        }
        output.push_str(&self.suffix);
        Ok(())
    }
}

/// Prefers an exact match to one that ignores case.
pub(super) fn find_column(titles: &[impl AsRef<str>], name: &str) -> Option<usize> {
    let exact_index = titles.iter().position(|title| title.as_ref() == name);
    exact_index.or_else(|| titles.iter().position(|title| is_same_title(title.as_ref().trim(), name.trim())))
}

pub(super) fn is_same_title(left: &str, right: &str) -> bool {
    if right.is_ascii() {
        return left.eq_ignore_ascii_case(right);
    }
    left.chars().flat_map(char::to_lowercase).eq(right.chars().flat_map(char::to_lowercase))
}
