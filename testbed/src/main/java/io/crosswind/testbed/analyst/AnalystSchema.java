package io.crosswind.testbed.analyst;

import static io.crosswind.testbed.analyst.Entity.Location.FIFTH_REGION;
import static io.crosswind.testbed.analyst.Entity.Location.FIRST_PARTITIONING;
import static io.crosswind.testbed.analyst.Entity.Location.FIRST_REGION;
import static io.crosswind.testbed.analyst.Entity.Location.FOURTH_REGION;
import static io.crosswind.testbed.analyst.Entity.Location.SECOND_PARTITIONING;
import static io.crosswind.testbed.analyst.Entity.Location.SECOND_REGION;
import static io.crosswind.testbed.analyst.Entity.Location.THIRD_REGION;

import com.google.common.collect.MoreCollectors;
import io.crosswind.testbed.analyst.Entity.ChildEvent;
import io.crosswind.testbed.analyst.Entity.Fixed;
import io.crosswind.testbed.analyst.Entity.RootEvent;
import io.crosswind.testbed.analyst.Entity.Scaled;
import java.util.List;

/** Tables whose foreign keys form a tree. Each partitioned table has {@code partitionColumn}. */
public final class AnalystSchema {
  final String name;
  final KeyType keyType;
  final String partitionColumn;
  final boolean declaresPartitionValues;
  final List<Entity> entities;

  private AnalystSchema(
      String name,
      KeyType keyType,
      String partitionColumn,
      boolean declaresPartitionValues,
      List<Entity> entities) {
    this.name = name;
    this.keyType = keyType;
    this.partitionColumn = partitionColumn;
    this.declaresPartitionValues = declaresPartitionValues;
    this.entities = entities;
  }

  /** A star around orders, with dense bigint keys. */
  public static AnalystSchema createLogistics() {
    Entity customers =
        Entity.create(
                "customers",
                "customer_id account_code segment credit_limit created_at",
                FIRST_REGION,
                new Scaled(5_000))
            .withSelfReference("parent_customer_id");
    Entity carriers =
        Entity.create(
            "carriers",
            "carrier_id carrier_code transport_mode base_rate approved_at",
            FOURTH_REGION,
            new Fixed(400));
    Entity products =
        Entity.create(
            "products",
            "product_id sku product_group list_price listed_at",
            SECOND_REGION,
            new Scaled(2_000));
    Entity orders =
        Entity.create(
                "orders",
                "order_id order_number order_status order_total ordered_at",
                FIRST_PARTITIONING,
                new RootEvent())
            .withReference(customers)
            .withSelfReference("previous_order_id");
    Entity orderLines =
        Entity.create(
                "order_lines",
                "line_id line_code packaging line_total picked_at",
                FIRST_PARTITIONING,
                new ChildEvent(orders, 4, 0.6))
            .withReference(products);
    Entity shipments =
        Entity.create(
                "shipments",
                "shipment_id tracking_number service_level freight_cost shipped_at",
                SECOND_PARTITIONING,
                new ChildEvent(orders, 2, 0.6))
            .withReference(carriers);
    Entity invoices =
        Entity.create(
            "invoices",
            "invoice_id invoice_number payment_terms invoice_total issued_at",
            THIRD_REGION,
            new ChildEvent(orders, 1, 0.92));
    Entity payments =
        Entity.create(
            "payments",
            "payment_id bank_reference payment_method paid_amount paid_at",
            SECOND_REGION,
            new ChildEvent(invoices, 1, 0.85));
    Entity claims =
        Entity.create(
                "claims",
                "claim_id claim_number claim_reason claimed_amount filed_at",
                FIFTH_REGION,
                new ChildEvent(shipments, 1, 0.1))
            .withArray("related_order_ids");
    return new AnalystSchema(
        "logistics",
        KeyType.BIGINT,
        "branch",
        /* declaresPartitionValues= */ true,
        List.of(
            customers,
            carriers,
            products,
            orders,
            orderLines,
            shipments,
            invoices,
            payments,
            claims));
  }

  /** A chain of dependent lookups, with text keys. */
  public static AnalystSchema createManufacturing() {
    Entity suppliers =
        Entity.create(
            "suppliers",
            "supplier_no supplier_name supplier_tier annual_volume audited_at",
            FIFTH_REGION,
            new Fixed(800));
    Entity parts =
        Entity.create(
                "parts",
                "part_no drawing_no material unit_cost designed_at",
                THIRD_REGION,
                new Scaled(8_000))
            .withReference(suppliers)
            .withSelfReference("assembly_no");
    Entity machines =
        Entity.create(
            "machines",
            "machine_no asset_tag machine_type hourly_rate installed_at",
            FIRST_REGION,
            new Fixed(1_500));
    Entity dealers =
        Entity.create(
            "dealers",
            "dealer_no dealer_name dealer_class rebate signed_at",
            FIRST_REGION,
            new Scaled(1_000));
    Entity workOrders =
        Entity.create(
                "work_orders",
                "work_order_no routing_code priority planned_cost released_at",
                SECOND_PARTITIONING,
                new RootEvent())
            .withReference(parts)
            .withSelfReference("rework_of_no");
    Entity batches =
        Entity.create(
                "batches",
                "batch_no lot_code shift batch_cost produced_at",
                FIRST_PARTITIONING,
                new ChildEvent(workOrders, 2, 0.75))
            .withReference(machines);
    Entity inspections =
        Entity.create(
            "inspections",
            "inspection_no protocol_code verdict deviation inspected_at",
            SECOND_PARTITIONING,
            new ChildEvent(batches, 3, 0.45));
    Entity deliveries =
        Entity.create(
                "deliveries",
                "delivery_no waybill incoterm delivery_value delivered_at",
                SECOND_REGION,
                new ChildEvent(batches, 1, 0.6))
            .withReference(dealers);
    Entity recalls =
        Entity.create(
                "recalls",
                "recall_no case_code severity recall_cost reported_at",
                FOURTH_REGION,
                new ChildEvent(deliveries, 1, 0.15))
            .withArray("suspect_work_order_nos");
    return new AnalystSchema(
        "manufacturing",
        KeyType.TEXT,
        "plant",
        /* declaresPartitionValues= */ true,
        List.of(
            suppliers,
            parts,
            machines,
            dealers,
            workOrders,
            batches,
            inspections,
            deliveries,
            recalls));
  }

  /** Two branches below visits, with random uuid keys and no declared partition values. */
  public static AnalystSchema createHealthcare() {
    Entity patients =
        Entity.create(
                "patients",
                "patient_id record_number coverage deductible registered_at",
                SECOND_REGION,
                new Scaled(20_000))
            .withSelfReference("guarantor_id");
    Entity drugs =
        Entity.create(
            "drugs",
            "drug_id drug_code drug_class unit_price licensed_at",
            FIRST_REGION,
            new Fixed(3_000));
    Entity insurers =
        Entity.create(
            "insurers",
            "insurer_id insurer_code plan_type annual_cap contracted_at",
            THIRD_REGION,
            new Fixed(120));
    Entity visits =
        Entity.create(
                "visits",
                "visit_id visit_number department visit_fee admitted_at",
                SECOND_PARTITIONING,
                new RootEvent())
            .withReference(patients)
            .withSelfReference("referring_visit_id");
    Entity prescriptions =
        Entity.create(
                "prescriptions",
                "prescription_id prescription_number route dose prescribed_at",
                FIRST_PARTITIONING,
                new ChildEvent(visits, 2, 0.55))
            .withReference(drugs);
    Entity specimens =
        Entity.create(
            "specimens",
            "specimen_id barcode specimen_type volume collected_at",
            FOURTH_REGION,
            new ChildEvent(visits, 1, 0.6));
    Entity labResults =
        Entity.create(
            "lab_results",
            "result_id analyzer_code result_flag measurement analyzed_at",
            FIRST_PARTITIONING,
            new ChildEvent(specimens, 4, 0.7));
    Entity bills =
        Entity.create(
                "bills",
                "bill_id bill_number bill_status billed_amount billed_at",
                FIRST_REGION,
                new ChildEvent(visits, 1, 0.8))
            .withReference(insurers);
    Entity appeals =
        Entity.create(
                "appeals",
                "appeal_id appeal_number appeal_reason disputed_amount appealed_at",
                FIFTH_REGION,
                new ChildEvent(bills, 1, 0.12))
            .withArray("cited_visit_ids");
    return new AnalystSchema(
        "healthcare",
        KeyType.UUID,
        "clinic",
        /* declaresPartitionValues= */ false,
        List.of(
            patients,
            drugs,
            insurers,
            visits,
            prescriptions,
            specimens,
            labResults,
            bills,
            appeals));
  }

  Entity getRootEvent() {
    return entities.stream()
        .filter(entity -> entity.cardinality() instanceof RootEvent)
        .collect(MoreCollectors.onlyElement());
  }
}
