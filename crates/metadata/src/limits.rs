//! Size and count limits, checked before a request reaches the log or the leader's memory.

use stripefs_layout::{Placement, Striping};
use stripefs_protocol::import::UpdateImport;
use stripefs_protocol::metadata::*;

pub(crate) const MAX_REQUEST_SIZE: usize = 8 << 20;
pub(crate) const MAX_LAYOUT_LOCK_COUNT: usize = 1 << 18;
/// Linux's `NGROUPS_MAX`.
pub(crate) const MAX_GROUP_COUNT: usize = 65_536;
/// For host, server, pool and failure domain names.
const MAX_LABEL_LENGTH: usize = 255;
/// Linux's `PATH_MAX`.
const MAX_PATH_LENGTH: usize = 4096;
/// Each byte may be replaced by U+FFFD.
const MAX_MOUNT_POINT_LENGTH: usize = 3 * MAX_PATH_LENGTH;
const MAX_MIGRATION_OFFSET: usize = 1_000_000;
/// Keeps the sums of allowances from overflowing.
const MAX_ALLOWANCE_BYTES: usize = 1 << 40;
const MAX_DISK_COUNT: usize = 1024;
const MAX_LIST_LENGTH: usize = 65_536;

type Result = std::result::Result<(), MetadataError>;

pub(crate) fn check_limit(parameter: &str, value: usize, limit: usize) -> Result {
    if value > limit {
        return Err(MetadataError::InvalidRequest(format!(
            "{parameter} {value} exceeds the limit of {limit}"
        )));
    }
    Ok(())
}

fn check_length(length: usize, limit: usize, error: FileError) -> Result {
    if length > limit { Err(error.into()) } else { Ok(()) }
}

fn check_name(name: &Name) -> Result {
    check_length(name.0.len(), MAX_NAME_LENGTH, FileError::NameTooLong)
}

fn check_placement(placement: &Placement) -> Result {
    check_limit("pool name length", placement.pool.as_ref().map_or(0, String::len), MAX_LABEL_LENGTH)?;
    check_limit("server count", placement.servers.len(), MAX_LIST_LENGTH)
}

fn check_striping(striping: Option<&Striping>) -> Result {
    let Some(striping) = striping else { return Ok(()) };
    striping.validate()?;
    check_placement(&striping.placement)
}

fn check_leased_change(request: &ChangeLeasedFiles) -> Result {
    // A rename affects two directories and two files.
    let file_count = request.kept_files.len() + request.removed_files.len();
    check_limit("suspended file count", file_count, 4)?;
    match &request.change {
        NamespaceChange::Create(request) => check_create(request),
        change => change.list_names().iter().try_for_each(|(_, name)| check_name(name)),
    }
}

fn check_import_update(request: &UpdateImport) -> Result {
    let name_count = request.entries.len() + request.removed_names.len();
    check_limit("name count", name_count, UpdateImport::MAX_NAME_COUNT)?;
    check_limit("path length", request.path.len(), MAX_PATH_LENGTH)?;
    request.entries.iter().try_for_each(|entry| check_new_file(&entry.name, &entry.inode.kind))
}

fn check_create(request: &Create) -> Result {
    check_new_file(&request.name, &request.new_file)
}

fn check_new_file(name: &Name, new_file: &NewFile) -> Result {
    check_name(name).and(match new_file {
        NewFile::Regular { striping } => check_striping(striping.as_ref()),
        NewFile::SymbolicLink { target } => {
            check_length(target.len(), MAX_SYMBOLIC_LINK_LENGTH, FileError::NameTooLong)
        }
        NewFile::Directory | NewFile::Special { .. } => Ok(()),
    })
}

fn check_namespace_request(request: &NamespaceRequest) -> Result {
    match request {
        NamespaceRequest::Lookup(Lookup { name, .. })
        | NamespaceRequest::Link(Link { name, .. })
        | NamespaceRequest::Unlink(Unlink { name, .. })
        | NamespaceRequest::RemoveEntry(RemoveEntry(Unlink { name, .. }, ..))
        | NamespaceRequest::RemoveDirectory(RemoveDirectory(Unlink { name, .. }, _))
        | NamespaceRequest::GetExtendedAttribute(GetExtendedAttribute { name, .. }) => check_name(name),
        NamespaceRequest::Rename(request)
        | NamespaceRequest::ReplaceDirectory(ReplaceDirectory(request, _)) => {
            check_name(&request.old_name).and(check_name(&request.new_name))
        }
        NamespaceRequest::CompareEntries(request) => {
            request.entries.iter().try_for_each(|(_, name)| check_name(name))
        }
        NamespaceRequest::Create(request) => check_create(request),
        NamespaceRequest::Undelete(Undelete { entries, .. }) => {
            check_limit("entry count", entries.len(), MAX_TRASH_BATCH_SIZE)?;
            entries.iter().try_for_each(|(_, name)| check_name(name))
        }
        NamespaceRequest::DiscardTrash(request)
        | NamespaceRequest::DiscardListedTrash(DiscardListedTrash(request, _)) => {
            check_limit("file count", request.files.len(), MAX_TRASH_BATCH_SIZE)
        }
        NamespaceRequest::FindFiles(request)
        | NamespaceRequest::FindFilesExtended(FindFilesExtended(request, _)) => {
            check_limit("server range count", request.filter.servers.len(), MAX_LIST_LENGTH)
        }
        NamespaceRequest::SetExtendedAttribute(request) => {
            use ExtendedAttributeChange::{Create, Remove, Replace, Set};
            let size = match &request.change {
                Set(value) | Create(value) | Replace(value) => value.len(),
                Remove => 0,
            };
            check_name(&request.name)?;
            check_length(size, MAX_EXTENDED_ATTRIBUTE_SIZE, FileError::AttributeTooLarge)
        }
        NamespaceRequest::CheckAccess(CheckAccess { mask, .. }) => {
            check_length((*mask).into(), 7, FileError::InvalidArgument)
        }
        NamespaceRequest::Open(Open { mask, .. }) => {
            check_length((mask & !NO_ACCESS_TIME_FLAG).into(), 7, FileError::InvalidArgument)
        }
        _ => Ok(()),
    }
}

fn check_slow_calls(report: &ReportSlowCalls) -> Result {
    check_limit("call count", report.calls.len(), ReportSlowCalls::MAX_CALL_COUNT)?;
    report.calls.iter().try_for_each(|call| {
        check_limit("part count", call.parts.len(), SlowCall::MAX_PART_COUNT)?;
        let mut names = call.parts.iter().flat_map(|part| &part.server).chain([&call.name]);
        names.try_for_each(|name| check_limit("name length", name.len(), MAX_LABEL_LENGTH))
    })
}

fn check_jobs(report: &ReportJobs) -> Result {
    check_limit("row count", report.rows.len(), ReportJobs::MAX_ROW_COUNT)
}

fn check_activity(report: &ReportActivity) -> Result {
    check_limit("row count", report.rows.len(), ReportActivity::MAX_ROW_COUNT)
}

fn check_renewal(request: &RenewSession) -> Result {
    check_limit("update count", request.updates.len(), 2 * MAX_LAYOUT_LOCK_COUNT)
}

fn check_poll(PollSession { renewal, leases, reports, .. }: &PollSession) -> Result {
    let SessionReports { activity, slow_calls, jobs } = reports;
    let sessions = [
        leases.as_ref().map(|part| part.session),
        activity.as_ref().map(|part| part.session),
        slow_calls.as_ref().map(|part| part.session),
        jobs.as_ref().map(|part| part.session),
    ];
    if let Some(session) = sessions.into_iter().flatten().find(|session| *session != renewal.session) {
        let reason = format!("a poll of session {} has a part for session {session}", renewal.session);
        return Err(MetadataError::InvalidRequest(reason));
    }
    activity.iter().try_for_each(check_activity)?;
    slow_calls.iter().try_for_each(check_slow_calls)?;
    jobs.iter().try_for_each(check_jobs)?;
    check_renewal(renewal)
}

pub(crate) fn check_request_limits(request: &MetadataRequest) -> Result {
    use MetadataRequest::{
        Administration, Deadline, Layout, Lease, Namespace, Relay, Server, Session, Version,
    };
    match request {
        Namespace(request) => check_namespace_request(request),
        Session(SessionRequest::OpenSession(request)) => {
            let ClientDescription { host_name, mount_point, .. } = &request.description;
            check_limit("host name length", host_name.len(), MAX_LABEL_LENGTH)?;
            check_limit(
                "mount point length",
                mount_point.as_ref().map_or(0, String::len),
                MAX_MOUNT_POINT_LENGTH,
            )
        }
        Session(SessionRequest::ReportSlowCalls(request)) => check_slow_calls(request),
        Session(SessionRequest::ReportJobs(request)) => check_jobs(request),
        Session(SessionRequest::AcknowledgePageRecalls(request)) => {
            check_limit("recall count", request.recalls.len(), 2 * MAX_LAYOUT_LOCK_COUNT)
        }
        Session(SessionRequest::PollSession(request)) => check_poll(request),
        Administration(AdministrationRequest::SetJobLimits(request)) => {
            check_limit("weight", request.weight.unwrap_or(0).into(), JobShare::MAX_WEIGHT.into())
        }
        Session(SessionRequest::ReportActivity(request)) => check_activity(request),
        Administration(
            AdministrationRequest::ListClients(ListClients { sessions })
            | AdministrationRequest::ListLocks(ListLocks { sessions, .. }),
        ) => check_limit("session count", sessions.as_ref().map_or(0, Vec::len), MAX_LIST_LENGTH),
        Administration(AdministrationRequest::ListMigrations(request)) => {
            check_limit("offset", request.offset as usize, MAX_MIGRATION_OFFSET)
        }
        Session(SessionRequest::RequestAllowance(request)) => {
            check_limit("write_bytes", request.write_bytes as usize, MAX_ALLOWANCE_BYTES)?;
            check_limit("allowance_bytes", request.allowance_bytes.unwrap_or(0) as usize, MAX_ALLOWANCE_BYTES)
        }
        Session(SessionRequest::RenewSession(request)) => check_renewal(request),
        Session(
            SessionRequest::SetFileLock(SetFileLock { lock, .. })
            | SessionRequest::TestFileLock(TestFileLock { lock, .. }),
        ) if lock.range.is_empty() => Err(FileError::InvalidArgument.into()),
        Layout(
            LayoutRequest::GetLayout(request) | LayoutRequest::RenewLayout(RenewLayout { request, .. }),
        ) => check_limit("route failure count", request.failures.len(), MAX_LIST_LENGTH),
        Layout(LayoutRequest::RestoreFile(request)) if request.bandwidth_limit == Some(0) => {
            Err(MetadataError::InvalidRequest("bandwidth_limit must be above 0".into()))
        }
        Layout(LayoutRequest::SetStriping(request)) => check_striping(request.striping.as_ref()),
        Server(ServerRequest::JoinCluster(JoinCluster { server: request, .. })) => {
            check_limit("server name length", request.name.len(), MAX_LABEL_LENGTH)?;
            check_limit("failure domain length", request.failure_domain.len(), MAX_LABEL_LENGTH)?;
            check_limit("pool name length", request.pool.as_ref().map_or(0, String::len), MAX_LABEL_LENGTH)?;
            check_limit(
                "omitted target size",
                request.omitted_targets.iter().map(|path| path.len() + 1).sum(),
                MAX_LIST_LENGTH,
            )?;
            check_limit("disk count", request.disks.len(), MAX_DISK_COUNT)
        }
        Server(ServerRequest::Heartbeat(request)) => {
            check_limit("target count", request.targets.len(), MAX_DISK_COUNT)
        }
        Server(ServerRequest::ReportTargets(request)) => check_limit(
            "target count",
            request.unverified_ages.len().max(request.flash.len()),
            MAX_DISK_COUNT,
        ),
        Server(ServerRequest::ReportProblems(request)) => {
            check_limit("report count", request.reports.len(), MAX_LIST_LENGTH)
        }
        Administration(AdministrationRequest::BeginImport(request)) => check_name(&request.name)
            .and(check_limit("path length", request.source.root.len(), MAX_PATH_LENGTH)),
        Administration(AdministrationRequest::UpdateImport(request)) => check_import_update(request),
        Administration(AdministrationRequest::UpdateImportEntries(request)) => {
            check_import_update(&request.update)
        }
        Administration(AdministrationRequest::AddPolicy(AddPolicy { name, rule, .. })) => {
            check_limit("policy name length", name.len(), MAX_LABEL_LENGTH)?;
            check_limit(
                "pattern length",
                rule.name_pattern.as_ref().map_or(0, |pattern| pattern.0.len()),
                MAX_NAME_LENGTH,
            )
        }
        Administration(AdministrationRequest::GetPaths(request)) => {
            check_limit("file count", request.files.len(), GetPaths::MAX_FILE_COUNT)
        }
        Administration(AdministrationRequest::StartMigration(request)) => check_placement(&request.placement),
        Administration(AdministrationRequest::GetMigrations(request)) => {
            check_limit("migration count", request.ids.len(), MAX_LIST_LENGTH)
        }
        Administration(AdministrationRequest::PauseMigrations(request)) => {
            check_limit("migration count", request.ids.as_ref().map_or(0, Vec::len), MAX_LIST_LENGTH)
        }
        Administration(AdministrationRequest::CheckServerStop(request)) => {
            check_limit("server count", request.servers.len(), MAX_LIST_LENGTH)
        }
        Administration(AdministrationRequest::SetSlowdownBudget(request)) => check_limit(
            "migration and server count",
            request.migrations.len() + request.servers.len(),
            MAX_LIST_LENGTH,
        ),
        Administration(AdministrationRequest::SetServerState(request)) => {
            check_limit("server count", request.servers.len(), MAX_LIST_LENGTH)
        }
        Lease(LeaseRequest::LeaseFiles(LeaseFiles { query: LeaseQuery::Lookup(request), .. })) => {
            check_name(&request.name)
        }
        Lease(LeaseRequest::ChangeLeasedFiles(request)) => check_leased_change(request),
        Session(_) | Server(_) | Layout(_) | Lease(_) | Administration(_) | Relay(_) | Version(_)
        | Deadline(_) => Ok(()),
    }
}
