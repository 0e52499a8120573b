//! Quotas. Each file has a [`Charge`], and the usage of a subject is the sum of the charges that name it.

mod allowances;
mod charge;
mod links;
mod record;
#[cfg(test)]
mod tests;
mod tracking;
mod trees;

pub(crate) use allowances::{AllowanceTable, UsageSample};
pub(crate) use charge::{
    Charge, get_file_usage, list_charged_orphans, list_entry_trees, list_subjects, record_measurements,
};
pub(crate) use links::keep_charged_links;
pub(crate) use record::{QuotaRecord, build_report, has_limits, set_quota};
pub(crate) use tracking::charge_changed_files;
pub(crate) use trees::{check_same_trees, count_entries, count_orphans, list_trees};
