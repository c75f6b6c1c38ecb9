#include "compute/storage/preloaded_catalogs.h"

#include <array>

#include "compute/postgres_api.h"

extern "C" {
#include "catalog/pg_aggregate_d.h"
#include "catalog/pg_am_d.h"
#include "catalog/pg_amop_d.h"
#include "catalog/pg_amproc_d.h"
#include "catalog/pg_attrdef_d.h"
#include "catalog/pg_attribute_d.h"
#include "catalog/pg_auth_members_d.h"
#include "catalog/pg_authid_d.h"
#include "catalog/pg_cast_d.h"
#include "catalog/pg_class_d.h"
#include "catalog/pg_constraint_d.h"
#include "catalog/pg_database_d.h"
#include "catalog/pg_db_role_setting_d.h"
#include "catalog/pg_index_d.h"
#include "catalog/pg_namespace_d.h"
#include "catalog/pg_opclass_d.h"
#include "catalog/pg_operator_d.h"
#include "catalog/pg_proc_d.h"
#include "catalog/pg_sequence_d.h"
#include "catalog/pg_statistic_d.h"
#include "catalog/pg_statistic_ext_d.h"
#include "catalog/pg_tablespace_d.h"
#include "catalog/pg_trigger_d.h"
#include "catalog/pg_type_d.h"
}

namespace baton::compute {
namespace {

constexpr auto kCatalogs = std::to_array<PreloadedCatalog>({
    // Every connection
    {AuthIdRelationId},
    {AuthIdRolnameIndexId},
    {AuthIdOidIndexId},
    {AuthMemRelationId},
    {AuthMemMemRoleIndexId},
    {DatabaseRelationId},
    {DatabaseNameIndexId},
    {DatabaseOidIndexId},
    {DbRoleSettingRelationId},
    {DbRoleSettingDatidRolidIndexId},
    {TableSpaceRelationId},
    {TablespaceOidIndexId},
    {RelationRelationId, 24},
    {AttributeRelationId, 72},
    {IndexRelationId, 8},
    {AccessMethodRelationId},
    {OperatorClassRelationId},
    {AccessMethodProcedureRelationId, 8},
    {OpclassOidIndexId},
    {AccessMethodProcedureIndexId, 8},
    {ClassOidIndexId},
    {AttributeRelidNumIndexId, 16},
    {IndexRelidIndexId},
    // Parsing
    {NamespaceRelationId},
    {NamespaceNameIndexId},
    {NamespaceOidIndexId},
    {ClassNameNspIndexId, 8},
    {TypeRelationId, 8},
    {TypeOidIndexId},
    {TypeNameNspIndexId, 8},
    {OperatorRelationId, 8},
    {OperatorOidIndexId, 8},
    {OperatorNameNspIndexId, 8},
    {CastRelationId},
    {CastSourceTargetIndexId},
    {ProcedureRelationId, 8},
    {ProcedureOidIndexId, 16},
    {ProcedureNameArgsNspIndexId},
    // Opening and planning a table
    {AttrDefaultRelationId},
    {AttrDefaultIndexId},
    {TriggerRelationId},
    {TriggerRelidNameIndexId},
    {ConstraintRelationId},
    {ConstraintOidIndexId},
    {ConstraintRelidTypidNameIndexId},
    {IndexIndrelidIndexId},
    {SequenceRelationId},
    {SequenceRelidIndexId},
    {AccessMethodOperatorRelationId, 8},
    {AccessMethodOperatorIndexId, 8},
    {AccessMethodStrategyIndexId, 8},
    {StatisticRelidAttnumInhIndexId},
    {StatisticExtRelidIndexId},
    {AggregateRelationId},
    {AggregateFnoidIndexId},
});
static_assert(kCatalogs.size() <= kMaxPreloadedCatalogCount);

}  // namespace

std::span<const PreloadedCatalog> list_preloaded_catalogs() { return kCatalogs; }

}  // namespace baton::compute
