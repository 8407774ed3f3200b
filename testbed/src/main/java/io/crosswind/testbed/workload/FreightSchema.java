package io.crosswind.testbed.workload;

import io.crosswind.testbed.workload.Table.Definition;
import java.util.List;

/** The freight tables, with only the indexes that their OLTP applications would need. */
final class FreightSchema {
  static final Definition CUSTOMERS =
      new Definition(
          "customers",
          "customer_id integer NOT NULL, name text NOT NULL, segment text NOT NULL,"
              + " tier text NOT NULL, home_branch text NOT NULL, manager_id integer,"
              + " credit_limit numeric(12,2) NOT NULL, created_on date NOT NULL, address text",
          "customer_id",
          List.of());
  static final Definition ACCOUNT_MANAGERS =
      new Definition(
          "account_managers",
          "manager_id integer NOT NULL, name text NOT NULL, team text NOT NULL",
          "manager_id",
          List.of());
  static final Definition CONTRACTS =
      new Definition(
          "contracts",
          "customer_id integer NOT NULL, lane_id integer NOT NULL,"
              + " rate_per_kg numeric(8,2) NOT NULL, valid_from date NOT NULL, valid_to date",
          "customer_id, lane_id",
          List.of());
  static final Definition DEPOTS =
      new Definition(
          "depots",
          "depot_code text NOT NULL, city text NOT NULL, branch text NOT NULL,"
              + " region text NOT NULL",
          "depot_code",
          List.of());
  static final Definition LANES =
      new Definition(
          "lanes",
          "lane_id integer NOT NULL, origin_depot text NOT NULL, destination_depot text NOT NULL,"
              + " mode text NOT NULL, distance_km integer NOT NULL, transit_days integer NOT NULL",
          "lane_id",
          List.of());
  static final Definition CARRIERS =
      new Definition(
          "carriers",
          "carrier_id integer NOT NULL, name text NOT NULL, mode text NOT NULL,"
              + " rating numeric(2,1), is_active boolean NOT NULL",
          "carrier_id",
          List.of());
  static final Definition CARRIER_RATES =
      new Definition(
          "carrier_rates",
          "carrier_id integer NOT NULL, lane_id integer NOT NULL, rate_per_kg numeric(8,2) NOT NULL",
          "carrier_id, lane_id",
          List.of());
  static final Definition ORDERS =
      new Definition(
          "orders",
          "order_id bigint NOT NULL, branch text NOT NULL, customer_id integer NOT NULL,"
              + " lane_id integer NOT NULL, ordered_at timestamp NOT NULL, status text NOT NULL,"
              + " service_level text NOT NULL, weight_kg numeric(10,2) NOT NULL,"
              + " total_amount numeric(12,2) NOT NULL, promo_code text, instructions text",
          "order_id",
          List.of("customer_id", "ordered_at"));
  static final Definition ORDER_LINES =
      new Definition(
          "order_lines",
          "order_id bigint NOT NULL, line_number integer NOT NULL, branch text NOT NULL,"
              + " commodity text NOT NULL, quantity integer NOT NULL,"
              + " declared_value numeric(12,2) NOT NULL",
          "order_id, line_number",
          List.of());
  static final Definition SHIPMENTS =
      new Definition(
          "shipments",
          "shipment_id bigint NOT NULL, branch text NOT NULL, order_id bigint NOT NULL,"
              + " order_branch text NOT NULL, carrier_id integer, lane_id integer NOT NULL,"
              + " tracking_number text NOT NULL, shipped_at timestamp NOT NULL,"
              + " promised_at timestamp NOT NULL, delivered_at timestamp, status text NOT NULL,"
              + " cost numeric(12,2) NOT NULL",
          "shipment_id",
          List.of("order_id", "tracking_number", "shipped_at"));
  static final Definition TRACKING_EVENTS =
      new Definition(
          "tracking_events",
          "shipment_id bigint NOT NULL, event_number integer NOT NULL, branch text NOT NULL,"
              + " event_at timestamp NOT NULL, event_type text NOT NULL, depot_code text",
          "shipment_id, event_number",
          List.of());
  static final Definition INVOICES =
      new Definition(
          "invoices",
          "invoice_id bigint NOT NULL, order_id bigint NOT NULL, customer_id integer NOT NULL,"
              + " issued_on date NOT NULL, due_on date NOT NULL, amount numeric(12,2) NOT NULL,"
              + " status text NOT NULL",
          "invoice_id",
          List.of("order_id", "customer_id"));
  static final Definition PAYMENTS =
      new Definition(
          "payments",
          "payment_id bigint NOT NULL, invoice_id bigint NOT NULL, paid_on date NOT NULL,"
              + " amount numeric(12,2) NOT NULL, method text NOT NULL",
          "payment_id",
          List.of("invoice_id"));
  static final Definition CLAIMS =
      new Definition(
          "claims",
          "claim_id bigint NOT NULL, shipment_id bigint, customer_id integer NOT NULL,"
              + " opened_on date NOT NULL, reason text NOT NULL, amount numeric(12,2) NOT NULL,"
              + " status text NOT NULL",
          "claim_id",
          List.of("shipment_id"));

  private FreightSchema() {}
}
