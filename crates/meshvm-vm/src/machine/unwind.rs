//! Exception handling, and the outcome of a program that ends.

use super::{Interpreter, OUTPUT_SLOT};
use crate::bytecode::{Conversion, Instruction};
use crate::fault::{Fault, Result};
use crate::limits::{CALL_DEPTH_MAX, OUTPUT_BYTES_MAX, RESULT_BYTES_MAX};
use crate::module::Module;
use crate::objects::ExceptionClass;
use crate::value::{Kind, Value};
use crate::{Outcome, ProgramError, Status, TracebackFrame, library};

const RAISE_GAS: usize = 40;
/// The length at which the message of an uncaught exception is truncated.
const MESSAGE_BYTES_MAX: usize = 4096;
/// The gas for converting an uncaught exception to text, which is not charged to the program.
const MESSAGE_GAS: u64 = 1 << 20;
/// A longer traceback keeps half this many of its outermost and of its innermost frames.
const TRACEBACK_LENGTH_MAX: usize = 64;

impl Interpreter {
    /// Continues at an exception handler or in a pending generator. Returns the fault that ends the program otherwise.
    pub(super) fn handle_fault(&mut self, module: &Module, fault: Fault) -> Result<()> {
        let exception = match fault {
            Fault::Exception { class, message } => self.new_exception_with_message(class, &message)?,
            Fault::Raised(exception) => exception,
            Fault::PendingGenerator(generator) => {
                return self.resume_generator(module, generator).or_else(|fault| self.handle_fault(module, *fault));
            }
            fault => return Err(fault.into()),
        };
        self.unwind(module, exception)
    }

    fn new_exception_with_message(&mut self, class: ExceptionClass, message: &str) -> Result<Value> {
        let message = self.heap.new_str(message)?;
        self.heap.new_exception(class.to_value(), &[message])
    }

    fn convert_stop_iteration(&mut self, cause: Value) -> Result<Value> {
        let error = self.new_exception_with_message(ExceptionClass::RuntimeError, "generator raised StopIteration")?;
        if let Some(attributes) = self.heap.open_attributes(error)? {
            let name = self.heap.new_str("__cause__")?;
            self.heap.set_dict_item(attributes, name, cause)?;
        }
        Ok(error)
    }

    fn unwind(&mut self, module: &Module, mut exception: Value) -> Result<()> {
        self.heap.charge(RAISE_GAS)?;
        loop {
            let frame = self.get_frame();
            let function = &module.functions[frame.function];
            if !matches!(function.code.instructions[frame.address], Instruction::Reraise { .. }) {
                self.heap.extend_traceback(exception, frame.function, frame.address)?;
            }
            if let Some(handler) = function.get_handler(frame.address) {
                self.stack[frame.base + usize::from(handler.exception)] = exception;
                self.get_frame_mut().address = handler.target as usize;
                return Ok(());
            }
            if self.frames.len() == 1 {
                return Err(Fault::Raised(exception).into());
            }
            if function.code.is_generator {
                self.finish_generator(module, None)?;
                let (class, _) = self.heap.get_exception_parts(exception)?;
                if self.heap.is_subclass(class, ExceptionClass::StopIteration.to_value())? {
                    exception = self.convert_stop_iteration(exception)?;
                }
            }
            self.frames.pop();
        }
    }

    /// The outcome of a program whose entry point returned `result`.
    pub(super) fn finish(&mut self, module: &Module, result: Value) -> Outcome {
        let mut document = Vec::new();
        match self.heap.encode_document(result, RESULT_BYTES_MAX, &mut document).map_err(|fault| *fault) {
            Ok(()) => Outcome { value: Some(document.into()), ..self.build_outcome(Status::Completed) },
            Err(Fault::Exception { class, message }) => {
                let subject = if self.lineage.child.is_some() { "a child" } else { "main" };
                let message = format!("invalid return value of {subject}: {message}");
                self.fail(module, Fault::Exception { class, message })
            }
            Err(fault) => self.fail(module, fault),
        }
    }

    /// The outcome of a program that `fault` ends.
    pub(super) fn fail(&mut self, module: &Module, fault: Fault) -> Outcome {
        let mut outcome = self.build_outcome(Status::Failed);
        if matches!(fault, Fault::Raised(_) | Fault::Exception { .. }) {
            outcome.reads = self.get_exception_marker();
        }
        let positions = match fault {
            Fault::Raised(exception) => self.heap.iterate_traceback(exception).take(16 * CALL_DEPTH_MAX).collect(),
            _ => self.frames.iter().map(|frame| (frame.function, frame.address)).collect(),
        };
        let traceback = build_traceback(module, positions);
        let location = traceback.last().map_or_else(String::new, |frame| format!(" at {}", frame.format_location()));
        let mut limit = None;
        let (type_name, mut message) = match fault {
            Fault::Raised(exception) => {
                (self.heap.get_type_name(exception).to_owned(), self.describe_exception(exception))
            }
            Fault::Exception { class, message } => (self.heap.get_class_name(class.to_value()).to_owned(), message),
            Fault::Fatal { type_name, message } => (type_name.to_owned(), message),
            Fault::GasExhausted => {
                (outcome.status, limit) = (Status::GasExhausted, Some(self.budget.gas));
                ("GasExhausted".to_owned(), format!("the gas budget of {} ran out{location}", self.budget.gas))
            }
            Fault::HopsExhausted => {
                (outcome.status, limit) = (Status::HopsExhausted, Some(self.budget.hops.into()));
                ("HopsExhausted".to_owned(), format!("the hop budget of {} ran out{location}", self.budget.hops))
            }
            Fault::PendingGenerator(_) | Fault::NeedsFallback | Fault::PendingCalls(_) | Fault::TailCall(_) => {
                ("UnsupportedError".to_owned(), "a generator or a function cannot be run here".to_owned())
            }
        };
        if message.len() > MESSAGE_BYTES_MAX {
            message.truncate(message.floor_char_boundary(MESSAGE_BYTES_MAX));
            message.push_str(" [truncated]");
        }
        let partition = self.stop.has_partition.then(|| self.stop.partition.clone());
        Outcome { error: Some(ProgramError { type_name, message, traceback, limit, partition }), ..outcome }
    }

    fn describe_exception(&mut self, exception: Value) -> String {
        self.heap.gas_remaining.set(MESSAGE_GAS);
        self.heap.gas_reserve.clear();
        let mut message = String::new();
        // In a module with classes, the entry point has called `__str__` already.
        let recorded = self.heap.new_str("<message>").and_then(|name| self.heap.find_own_attribute(exception, name));
        if library::write_value(
            &mut self.heap,
            recorded.ok().flatten().unwrap_or(exception),
            Conversion::Str,
            &mut message,
        )
        .is_err()
        {
            message.push_str("[the message cannot be converted to text]");
        }
        message
    }

    pub(super) fn build_outcome(&self, status: Status) -> Outcome {
        Outcome { output: self.collect_output(), ..Outcome::new(status, self.get_usage()) }
    }

    pub(super) fn collect_output(&self) -> String {
        // The output of earlier stops is a linked list of (text, earlier output).
        let read_link = |link: Value| self.heap.try_read_fields::<2>(link).filter(|_| link.has_tag(Kind::Tuple));
        let links = std::iter::successors(read_link(self.stack[OUTPUT_SLOT]), |[_, earlier]| read_link(*earlier));
        let unsaved_output = if self.stop.is_output_saved { "" } else { &self.stop.output };
        let (mut parts, mut length) = (vec![unsaved_output.as_bytes()], 0);
        for [text, _] in links {
            let part = self.heap.get_bytes(text).unwrap_or_default();
            length += part.len().max(1);
            if length > 2 * OUTPUT_BYTES_MAX {
                break;
            }
            parts.push(part);
        }
        parts.into_iter().rev().map(String::from_utf8_lossy).collect()
    }
}

/// Converts function indexes and addresses to names and lines.
fn build_traceback(module: &Module, positions: Vec<(usize, usize)>) -> Vec<TracebackFrame> {
    let locate = |(index, address): (usize, usize)| {
        let code = &module.functions.get(index)?.code;
        Some((&code.name, *code.lines.get(address).filter(|line| **line != 0)?))
    };
    let mut frames: Vec<_> = positions.into_iter().filter_map(locate).collect();
    if frames.len() > TRACEBACK_LENGTH_MAX {
        frames.drain(TRACEBACK_LENGTH_MAX / 2..frames.len() - TRACEBACK_LENGTH_MAX / 2);
    }
    frames.into_iter().map(|(name, line)| TracebackFrame::new(name, line)).collect()
}
