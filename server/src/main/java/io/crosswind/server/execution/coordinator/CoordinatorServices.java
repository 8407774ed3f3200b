package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.schema.TimeZoneAgreement;
import io.crosswind.server.admission.AdmissionController;
import io.crosswind.server.catalog.CatalogService;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.cluster.querylog.QueryLog;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.execution.worker.Worker;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.results.ResultStore;
import io.crosswind.server.telemetry.Telemetry;
import java.util.function.Supplier;

/** The parts of a node that its coordinator uses. */
public record CoordinatorServices(
    Supplier<ClusterConfig> config,
    Exchange exchange,
    Membership membership,
    QueryLog queryLog,
    ResultStore resultStore,
    CatalogService catalogService,
    LocalDatabase localDatabase,
    TimeZoneAgreement timeZones,
    NodeCompatibility nodeCompatibility,
    Telemetry telemetry,
    AdmissionController admission,
    Worker worker,
    HedgeBudget hedgeBudget) {}
